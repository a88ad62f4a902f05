#!/usr/bin/env python3
"""Runs checked workloads against a cluster of separate processes while its nodes fail. Exits with 1 after a violation.

Needs Linux, root, openssl, iproute2 and e2fsprogs. It runs in network and mount namespaces of its own, and reaches nothing outside them.
"""
import argparse
import collections
import json
import multiprocessing
import os
import random
import re
import signal
import sys
import time
from pathlib import Path

from cluster import Cluster, wait_until
from contention import ComponentWorkload, CounterWorkload, UpsertWorkload
from differential import DifferentialWorkload, EdgeCountWorkload
from faults import Faults, print_event
from feed import FeedReader, check_feed
from groups import GroupWorkload
from keys import KeyWorkload
from lifecycle import ExpiryWorkload, FilterWorkload, RegisterWorkload
from ranges import RangeWorkload
from thresholds import ThresholdWorkload
from workload import Environment, Workload, print_summary, start_workloads

WORKLOADS: dict[str, type[Workload]] = {"groups": GroupWorkload, "components": ComponentWorkload, "counters": CounterWorkload,
                                        "upserts": UpsertWorkload, "filters": FilterWorkload, "expiry": ExpiryWorkload,
                                        "registers": RegisterWorkload, "differential": DifferentialWorkload,
                                        "edge_counts": EdgeCountWorkload, "keys": KeyWorkload, "ranges": RangeWorkload,
                                        "thresholds": ThresholdWorkload}
DEFAULT_FAULTS = ("kill,kill,terminate,pause,stutter,isolate,cut_links,drop_responses,cut_power,cut_all_power,empty_disk,old_disk,"
                  "overload,hide_failover,change_schema,drop_hub,split")
NAMESPACE_VARIABLE = "STRATAGRAPH_BLACK_BOX_PID"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, required=True, help="bin/stratagraph of an unpacked archive that all users may read")
    parser.add_argument("--upgrade-from", type=Path, help="the launcher of release 0.3.0; excludes --feed and the workloads components and upserts")
    parser.add_argument("--output-directory", type=Path, required=True, help="a new directory for the logs and violations")
    parser.add_argument("--duration", type=float, default=180, help="seconds of faults")
    parser.add_argument("--faults", default=DEFAULT_FAULTS, help="methods of faults.Faults; each runs once before any runs again")
    parser.add_argument("--workloads", default=",".join(WORKLOADS))
    parser.add_argument("--feed", action="store_true", help="turn the change feed on, and check it")
    parser.add_argument("--storage", type=int, default=3)
    parser.add_argument("--first-port", type=int, default=17000)
    parser.add_argument("--pause-factor", type=float, default=1, help="multiplies the pauses of the clients")
    parser.add_argument("--java-options", default="-XX:TieredStopAtLevel=1")
    parser.add_argument("node_options", nargs="*", metavar="NAME=VALUE", help="options of `node run`, such as front-cache-percent=25")
    return parser.parse_args()


class Run:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.directory = arguments, arguments.output_directory.resolve()
        self.directory.mkdir(parents=True)
        node_options = {"storage": arguments.storage, "index": 2, "partitions": 6, "lanes": 2, "storage-loops": 3, "warm-up": 0,
                        **dict(option.split("=", 1) for option in arguments.node_options)}
        self.cluster = Cluster(self.directory, arguments.launcher.resolve(), arguments.first_port, node_options, arguments.java_options)
        self.cluster.old_launcher = arguments.upgrade_from
        self.faults = Faults(self.cluster, arguments.feed, self.report_violation)
        self.violations_path = self.directory / "violations.jsonl"
        self.violations_path.touch()

    def report_violation(self, message: str) -> None:
        with self.violations_path.open("a") as output:
            output.write(json.dumps({"kind": message, "time": time.strftime("%T")}) + "\n")

    def require_ready_nodes(self) -> None:
        for node in self.cluster.nodes.values():
            if not node.is_running():
                self.report_violation(f"node={node.name} has exited: {node.log_path.read_text()[-1500:]}")
                node.start()
        if not wait_until(lambda: not self.cluster.list_unready_names(), 120):
            raise TimeoutError(f"nodes={self.cluster.list_unready_names()} are not ready: {self.cluster.run_command('cluster', 'status')[1]}")

    def execute(self) -> None:
        for role, count in (("storage", self.arguments.storage), ("index", 2), ("front", 2)):
            for _ in range(count):
                self.cluster.add_node(role)
        for node in self.cluster.nodes.values():
            node.start()
        self.require_ready_nodes()
        self.faults.apply_schema()
        environment = Environment(self.directory, self.cluster.list_endpoints(), multiprocessing.Event(), self.arguments.pause_factor)
        processes = start_workloads([WORKLOADS[name](environment) for name in self.arguments.workloads.split(",")])
        reader = FeedReader(self.cluster)
        if self.arguments.feed:
            reader.start()
        if self.arguments.upgrade_from:
            self.faults.upgrade()
        self.inject_faults()
        self.print_cache_metrics()
        environment.stop_event.set()
        # P4: a front server dies as the writes stop. `index verify` allows 3 s, and takes up to 2 s to start.
        (front := self.cluster.list_nodes("front")[-1]).stop()
        front.start()
        time.sleep(5)
        self.run_verification("index")
        for process in processes:
            process.join()
        reader.stop_event.set()
        self.run_verification("graph")
        if self.arguments.feed:
            reader.join()
            print_event(f"feed: line_count={len(reader.lines)} kill_count={reader.kill_count}")
            for message in reader.errors + check_feed(reader.lines, json.loads((self.directory / "groups.json").read_text()))[:10]:
                self.report_violation(f"feed: {message}")

    def run_verification(self, subject: str) -> None:
        exit_status, output = self.cluster.run_command(subject, "verify")
        print_event(subject, "verify:", output.splitlines()[-1])
        if exit_status != 0:
            self.report_violation(f"{subject} verify: {output[-1500:]}")

    def inject_faults(self) -> None:
        deadline, counts = time.monotonic() + self.arguments.duration, collections.Counter[str]()
        names: list[str] = []
        while time.monotonic() < deadline:
            time.sleep(random.uniform(2, 5))
            names = names or random.sample(all_names := self.arguments.faults.split(","), len(all_names))
            counts[name := names.pop()] += 1
            print_event("fault:", name, f"(violation_bytes={self.violations_path.stat().st_size})")
            getattr(self.faults, name)()
            self.require_ready_nodes()
        print_event("faults:", counts.total(), dict(counts))

    def print_cache_metrics(self) -> None:
        for node in self.cluster.list_nodes("front"):
            print_event(node.name, dict(re.findall(r"^stratagraph_front_cache_(\w+)\S* (\S+)$", node.fetch_metrics(), re.MULTILINE)))


def main() -> int:
    arguments = parse_arguments()
    # An exec keeps the process id, so no inherited value can skip the namespaces.
    if os.environ.get(NAMESPACE_VARIABLE) != str(os.getpid()):
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv],
                   {**os.environ, NAMESPACE_VARIABLE: str(os.getpid())})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run = Run(arguments)
    try:
        run.execute()
    except TimeoutError as error:
        run.report_violation(str(error))
    finally:
        run.cluster.close()
    return 0 if print_summary(run.directory, len(arguments.workloads.split(","))) else 1


if __name__ == "__main__":
    sys.exit(main())
