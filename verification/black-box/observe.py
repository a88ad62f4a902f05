#!/usr/bin/env python3
"""Runs checked workloads against an existing cluster, while you inject the faults. The last line is the verdict, and the exit status 1 a violation.

It writes vertices with the labels root, member, probe, ledger and register, and edges with the labels sent and holds. It leaves them there.
First apply the output of --print-schema with `schema apply --keep-existing`; the workloads counters and registers need no index.
"""
import argparse
import json
import multiprocessing
import os
import ssl
import sys
import tempfile
import time
from pathlib import Path

import groups
from clients import OK, Endpoint, HttpClient, send_script
from contention import CounterWorkload, UpsertWorkload
from lifecycle import RegisterWorkload
from workload import Environment, Workload, print_summary, start_workloads

WORKLOADS: dict[str, type[Workload]] = {"groups": groups.GroupWorkload, "upserts": UpsertWorkload, "counters": CounterWorkload,
                                        "registers": RegisterWorkload}


def require_indexes(endpoint: Endpoint) -> None:
    for index in groups.INDEXES:
        key = index.get("property") or index["properties"][0]
        response = send_script(HttpClient(endpoint), f"g.{'E' if 'element' in index else 'V'}().has('{index['label']}','{key}','x').explain()")
        if response.outcome != OK or "index " not in str(response.data):
            sys.exit(f"FAILED to start: {response.script} uses no index; see --print-schema. Response: {response.data}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--print-schema", action="store_true")
    source.add_argument("--endpoints", help="HOST:PORT of each front server, separated by commas")
    parser.add_argument("--user", help="its password is in STRATAGRAPH_PASSWORD")
    parser.add_argument("--tls-ca", type=Path)
    parser.add_argument("--duration", type=float, default=60, help="seconds, without the loading and the final reads")
    parser.add_argument("--workloads", default=",".join(WORKLOADS))
    parser.add_argument("--pause-factor", type=float, default=5, help="multiplies the pauses of the clients")
    parser.add_argument("--output-directory", type=Path, help="a new directory for the violations; by default a temporary one")
    arguments = parser.parse_args()
    if arguments.print_schema:
        print(json.dumps({"indexes": groups.INDEXES}, indent=2))
        return 0
    tls_context = ssl.create_default_context(cafile=arguments.tls_ca) if arguments.tls_ca else None
    credentials = f"{arguments.user}:{os.environ['STRATAGRAPH_PASSWORD']}" if arguments.user else ""
    endpoints = [Endpoint(host, int(port), tls_context, credentials)
                 for host, port in (address.rsplit(":", 1) for address in arguments.endpoints.split(","))]
    names = arguments.workloads.split(",")
    if {"groups", "upserts"} & set(names):
        require_indexes(endpoints[0])
    directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="observe-"))
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "violations.jsonl").touch(exist_ok=False)
    environment = Environment(directory, endpoints, multiprocessing.Event(), arguments.pause_factor)
    processes = start_workloads([WORKLOADS[name](environment) for name in names])
    print(f"Recording into directory={directory}", flush=True)
    time.sleep(arguments.duration)
    environment.stop_event.set()
    for process in processes:
        process.join()
    return 0 if print_summary(directory, len(names)) else 1


if __name__ == "__main__":
    sys.exit(main())
