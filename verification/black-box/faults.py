"""The faults of a run. Each method injects one, and undoes it. None loses a majority of a partition's disks."""
import contextlib
import gzip
import json
import random
import re
import signal
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import differential
import groups
import keys
import ranges
from clients import OK, HttpClient, WebSocketClient, send_script
from cluster import Cluster, Node, wait_until
from lifecycle import FilterWorkload

REQUIRED_INDEXES: list[dict[str, Any]] = [
    *groups.INDEXES[:3],
    {"label": "pair", "properties": ["u", "v"], "types": ["long", "long"], "unique": True},
    # Expiry and `vertex drop` must retire the postings of this one.
    {"element": "edge", "property": "weight", "type": "long"},
    *differential.INDEXES,
    *ranges.INDEXES,
    keys.INDEX,
]
# A schema change drops or adds one of these.
OPTIONAL_INDEXES: list[dict[str, Any]] = [
    *groups.INDEXES[3:],
    {"label": "pair", "properties": ["x", "y"], "types": ["long", "double"]},
    {"element": "edge", "label": "link", "properties": ["x", "y"], "types": ["long", "long"]},
]
SPLIT_STEPS = ["copy", "replay", "freeze", "switch"]
# The source's leader freezes it at the earliest this long after its snapshot, and deletes its graph this long after the switch.
MIN_COPY_SECONDS, HISTORY_SECONDS = 5.0, 60.0


def print_event(*values: object) -> None:
    print(time.strftime("%T"), *values, flush=True)


def sleep_between(min_seconds: float, max_seconds: float) -> None:
    time.sleep(random.uniform(min_seconds, max_seconds))


class LogFollower:
    """Searches what the storage nodes log from its creation on."""

    def __init__(self, cluster: Cluster) -> None:
        self.offsets = {node.log_path: node.log_path.stat().st_size for node in cluster.list_nodes("storage")}

    def find_pattern(self, pattern: str) -> re.Match[str] | None:
        for path, offset in self.offsets.items():
            with path.open(errors="replace") as log:
                log.seek(offset)
                if match := re.search(pattern, log.read()):
                    return match
        return None


class Faults:
    def __init__(self, cluster: Cluster, has_feed: bool, report_violation: Callable[[str], None]) -> None:
        self.cluster, self.has_feed, self.report_violation = cluster, has_feed, report_violation
        self.indexes, self.edge_order = list(OPTIONAL_INDEXES), "time"
        self.split_cases: list[tuple[str, str]] = []

    def choose_node(self, *roles: str) -> Node:
        node = random.choice([node for role in roles for node in self.cluster.list_nodes(role)])
        print_event("  node:", node.name)
        return node

    def kill(self, node: Node | None = None) -> None:
        node = node or self.choose_node("storage", "storage", "index", "front")
        node.stop()
        sleep_between(0, 4)
        node.start()

    def terminate(self) -> None:
        node = self.choose_node("storage", "index", "front")
        node.stop(signal.SIGTERM)
        node.start()

    def pause(self, node: Node | None = None) -> None:
        node = node or self.choose_node("storage", "storage", "index", "front")
        node.send_signal(signal.SIGSTOP)
        time.sleep(random.choice([0.3, 0.7, 1.5, 3, 7, 12]))
        node.send_signal(signal.SIGCONT)

    def stutter(self) -> None:
        for _ in range(10):
            node = random.choice(list(self.cluster.nodes.values()))
            node.send_signal(signal.SIGSTOP)
            sleep_between(0.05, 0.9)
            node.send_signal(signal.SIGCONT)
            sleep_between(0, 0.4)

    def isolate(self, node: Node | None = None) -> None:
        """Cuts a storage node from the other storage nodes, so that front servers still reach a deposed leader, or from all nodes."""
        node = node or self.choose_node("storage")
        for peer in self.cluster.list_nodes("storage") if random.random() < 0.7 else self.cluster.nodes.values():
            if peer is not node:
                self.cluster.cut_link(node, peer)
                self.cluster.cut_link(peer, node)
        sleep_between(1, 6)
        self.cluster.heal_links()

    def hide_failover(self) -> None:
        """Changes leaders once or twice while one front server is paused or cut off, and the other writes."""
        front, storage_nodes = self.choose_node("front"), self.cluster.list_nodes("storage")
        if random.random() < 0.5:
            front.send_signal(signal.SIGSTOP)
        else:
            for node in random.sample(storage_nodes, random.randint(2, len(storage_nodes))):
                self.cluster.cut_link(front, node)
        for node in random.sample(storage_nodes, random.randint(1, 2)):
            if random.random() < 0.3:
                node.stop()
                node.start()
                wait_until(node.is_ready, 60)
            else:
                node.send_signal(signal.SIGSTOP)
                sleep_between(1, 2.5)
                node.send_signal(signal.SIGCONT)
            sleep_between(0, 1)
        front.send_signal(signal.SIGCONT)
        self.cluster.heal_links()

    def cut_links(self) -> None:
        for _ in range(3):
            source, target = self.choose_node("front", "front", "index", "storage"), self.choose_node("storage", "storage", "index")
            self.cluster.cut_link(source, target)
            time.sleep(random.choice([0.3, 0.6, 1.5, 4]))
            self.cluster.heal_links()
            sleep_between(0, 1)

    def drop_responses(self) -> None:
        self.cluster.drop_responses(self.choose_node("storage", "index"))
        sleep_between(0.4, 4)
        self.cluster.heal_links()

    def cut_power(self, node: Node | None = None) -> None:
        node = node or self.choose_node("storage", "storage", "index")
        node.cut_power()
        node.save_disk()
        node.mount_disk()
        node.start()

    def cut_all_power(self) -> None:
        nodes = self.cluster.list_nodes("storage") + self.cluster.list_nodes("index")
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        for node in nodes:
            node.cut_power()
        for node in nodes:
            node.save_disk()
            node.mount_disk()
            node.start()

    def empty_disk(self, node: Node | None = None) -> None:
        node = node or self.choose_node("storage", "storage", "index")
        node.cut_power()
        node.format_disk()
        node.start()

    def old_disk(self, node: Node | None = None) -> None:
        node = node or self.choose_node("storage", "storage", "index")
        if not node.old_image_path.exists():
            self.cut_power(node)
            wait_until(node.is_ready, 60)
            time.sleep(3)
        node.cut_power()
        node.restore_old_disk()
        node.start()

    def apply_schema(self) -> None:
        schema: dict[str, Any] = {"indexes": REQUIRED_INDEXES + self.indexes,
                  "edge_order": [{"label": "sent", "property": self.edge_order}] if self.edge_order else [],
                  "expiry": [{"element": "vertex", "label": "session", "property": "seen", "after": "4s"},
                             {"element": "edge", "label": "viewed", "property": "seen", "after": "2s"}],
                  **({"change_feed": {"retention": "1h"}} if self.has_feed else {})}
        if self.cluster.old_launcher:
            schema["indexes"] = [index for index in REQUIRED_INDEXES if "element" not in index and "property" in index]
        path = self.cluster.directory / "schema.yaml"
        path.write_text(json.dumps(schema))
        for _ in range(4):
            exit_status, output = self.cluster.run_command("schema", "apply", "--allow-drop", path)
            if exit_status == 0:
                return
            print_event("  schema apply:", output[-300:])
        raise TimeoutError(f"schema apply fails repeatedly: {output}")

    def change_schema(self) -> None:
        """Builds the indexes that the last change has dropped, beside another fault."""
        self.indexes = random.sample(OPTIONAL_INDEXES, 2)
        self.edge_order = random.choice(["time", "time", "amount", ""])
        self.apply_schema()
        self.indexes, self.edge_order = list(OPTIONAL_INDEXES), random.choice(["time", "time", "amount"])
        with ThreadPoolExecutor(1) as pool:
            application = pool.submit(self.apply_schema)
            sleep_between(1, 3)
            random.choice([self.kill, self.pause, self.isolate])(self.choose_node("storage", "index"))
            application.result()

    def drop_hub(self) -> None:
        """Drops a vertex whose edges every front server has cached, beside another fault."""
        hub_id = f"hub{uuid.uuid4().hex[:8]}"
        clients = [HttpClient(endpoint) for endpoint in self.cluster.list_endpoints()]
        script = f"g.addV('hub').property(T.id,'{hub_id}').as('h')" + "".join(
            f".addV('spoke').property(T.id,'{hub_id}.{index}')" + ".as('s')" + ".addE('has').from('h').to('s').property('weight',1)" * 10
            for index in range(60))
        if send_script(clients[0], f"{script}.iterate()").outcome != OK:
            return
        count_script = f"g.V({repr([f'{hub_id}.{index}' for index in range(60)])[1:-1]}).in('has').count()"
        process = self.cluster.start_command("vertex", "drop", hub_id)
        max_count, is_running = 600, True
        while is_running:
            is_running = process.poll() is None
            for client in clients:
                if (response := send_script(client, count_script)).outcome == OK:
                    if response.data[0] > (0 if not is_running and process.returncode == 0 else max_count):
                        self.report_violation(f"edges of a dropped hub are visible: max_count={max_count}, {response}")
                    max_count = response.data[0]
        print_event("  vertex drop:", process.communicate()[0].strip()[-100:])

    def overload(self) -> None:
        """Sends requests without waiting for responses, and closes the connections while they run."""
        scripts = ["g.V('shelf1','shelf2').out().in().out().values('flagged').count()", "g.addV('probe').as('v').addE('probe').to('v').iterate()",
                   "g.V('register1').property('load',coalesce(values('load'),constant(0)).math('_+1')).iterate()"]

        def send_requests(client: WebSocketClient) -> None:
            deadline = time.monotonic() + 5
            with contextlib.suppress(OSError), contextlib.closing(client):
                client.connect()
                for _ in range(150):
                    client.send_request(random.choice(scripts), {})
                while time.monotonic() < deadline:
                    client.read_results()
                    client.send_request(random.choice(scripts), {})

        clients = [WebSocketClient(endpoint, is_binary=True) for endpoint in self.cluster.list_endpoints() * 12]
        with ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(send_requests, clients))

    def fetch_status(self) -> Any:
        for _ in range(100):
            if status := self.cluster.call_admin("status"):
                return status
            time.sleep(0.3)
        raise TimeoutError("no front server returns the status")

    def split(self) -> None:
        """Starts up to three splits, and fails the leader of the source, of a target or of the metadata partition at one step."""
        self.split_cases = self.split_cases or random.sample(
            [(step, victim) for step in SPLIT_STEPS for victim in ("source", "target", "metadata")], 3 * len(SPLIT_STEPS))
        step, victim = self.split_cases.pop()
        fault = random.choice([self.kill, self.old_disk, self.old_disk, self.empty_disk, self.cut_power, self.isolate, self.pause])
        status = self.fetch_status()
        sources = sorted(status["partitions"], key=lambda partition: partition["first_slot"] - partition["last_slot"])[:random.randint(1, 3)]
        source_id, log = sources[0]["id"], LogFollower(self.cluster)
        for source in sources:
            self.cluster.call_admin("split", {"partition": source["id"], "slots": []})
        name = status["metadata_leader"] if victim == "metadata" else sources[0]["leader"]
        if victim == "target" and (match := log.find_pattern(rf"Splitting partition={source_id} .*?replicas=\[(\w+)")):
            name = match[1]
        patterns = {"copy": rf"Splitting partition={source_id} ", "switch": rf"Partition={source_id} is replaced"}
        pattern = patterns.get(step, rf"Partition={source_id} has copied keyCount=\d+ in millis=(\d+)")
        is_reached = wait_until(lambda: log.find_pattern(pattern), 20, 0.005)
        if is_reached and step == "freeze" and (match := log.find_pattern(pattern)):
            time.sleep(max(0, MIN_COPY_SECONDS - int(match[1]) / 1000) + random.uniform(0, 0.15))
        else:
            sleep_between(0, {"copy": 0.4, "replay": 4}.get(step, 0))
        node = self.cluster.nodes[name or "storage1"]
        if fault == self.old_disk and not node.old_image_path.exists():
            fault = self.cut_power
        print_event(f"  split: sources={[source['id'] for source in sources]} step={step} reached={is_reached} victim={victim}",
                    node.name, fault.__name__)
        fault(node)
        wait_until(lambda: not self.cluster.list_unready_names(), 90)
        if not wait_until(lambda: not self.fetch_status()["incoming_partitions"], 90, 0.5):
            self.report_violation(f"a split neither ends nor is cancelled: {self.fetch_status()['attention']}")
        retired_ids = [partition["id"] for partition in self.fetch_status()["retired_partitions"]]
        print_event("  switched:", [source["id"] for source in sources if source["id"] in retired_ids], "retired:", retired_ids)

    def fail_deletion(self) -> None:
        """Keeps an export and one node paused from before a split until the source's graph is deleted, and fails its leader then."""
        source, log = random.choice(self.fetch_status()["partitions"]), LogFollower(self.cluster)
        export_directory = self.cluster.directory / f"export-{uuid.uuid4().hex[:6]}"
        export = self.cluster.start_command("export", export_directory, "--parallelism", 1, "--vertex-labels", "card")
        wait_until(lambda: any(export_directory.rglob("*.gz*")) or export.poll() is not None, 30, 0.005)
        export.send_signal(signal.SIGSTOP)
        paused_node = random.choice(self.cluster.list_nodes("front")[1:] + self.cluster.list_nodes("index"))
        self.cluster.call_admin("split", {"partition": source["id"], "slots": []})
        paused_node.send_signal(signal.SIGSTOP)
        if wait_until(lambda: log.find_pattern(rf"Partition={source['id']} is replaced"), 30, 0.02):
            sleep_between(HISTORY_SECONDS - 0.2, HISTORY_SECONDS + 2.5)
            fault = random.choice([self.kill, self.old_disk, self.empty_disk, self.cut_power])
            print_event(f"  deletion: source={source['id']} paused={paused_node.name}", source["leader"], fault.__name__)
            fault(self.cluster.nodes[source["leader"]])
        paused_node.send_signal(signal.SIGCONT)
        export.send_signal(signal.SIGCONT)
        output = export.communicate()[0].strip()
        print_event("  export:", output[-200:])
        row_count = sum(gzip.decompress(path.read_bytes()).count(b",card") for path in export_directory.rglob("*.gz"))
        if export.returncode != 0 or row_count not in (0, FilterWorkload.VERTEX_COUNT):
            self.report_violation(f"an export across a split has row_count={row_count}: {output[-500:]}")

    def upgrade(self) -> None:
        """Rolls from the old release to the new one, back and forward, each in a random order. Then finalizes, and adds the new indexes."""
        cluster = self.cluster
        for launcher in (cluster.launcher, cluster.old_launcher, cluster.launcher):
            for node in random.sample(list(cluster.nodes.values()), len(cluster.nodes)):
                node.stop(random.choice([signal.SIGTERM, signal.SIGKILL]))
                node.launcher = launcher or cluster.launcher
                node.start()
                if not wait_until(lambda: not cluster.list_unready_names(), 120):
                    raise TimeoutError(f"nodes={cluster.list_unready_names()} are not ready after node={node.name} ran launcher={launcher}")
                sleep_between(1, 3)
            print_event("  all nodes run", launcher)
        cluster.old_launcher = None
        if not wait_until(lambda: cluster.run_command("cluster", "upgrade", "finalize")[0] == 0, 30):
            raise TimeoutError("the upgrade cannot be finalized")
        self.apply_schema()

    def grow(self) -> None:
        """Adds a storage node, up to six."""
        if len(self.cluster.list_nodes("storage")) < 6:
            self.cluster.add_node("storage").start()

    def idle(self) -> None:
        time.sleep(5)
