"""Follows the change feed with `changes tail`, which it kills at random, and compares the lines with the writes of `groups.py`."""
import collections
import json
import random
import subprocess
import threading
from typing import Any

from clients import OK, RETRYABLE
from cluster import Cluster


class FeedReader(threading.Thread):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.cluster, self.stop_event = cluster, threading.Event()
        self.lines: list[str] = []
        self.errors: list[str] = []
        self.kill_count = 0

    def run(self) -> None:
        while not self.stop_event.is_set():
            self.read_lines(random.uniform(5, 25))
            self.kill_count += 1
        self.read_lines(150, "--until-current")

    def read_lines(self, timeout: float, *options: str) -> None:
        cursor = json.loads(self.lines[-1])["cursor"] if self.lines else "earliest"
        process = self.cluster.start_command("changes", "tail", "--from", cursor, *options, stderr=subprocess.PIPE,
                                             front_index=random.randrange(len(self.cluster.list_endpoints())))
        try:
            output, errors = process.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            output, errors = process.communicate()
        if "INVALID_REQUEST" in errors or (options and process.returncode != 0):
            self.errors.append(errors[-500:])
        self.lines += output.split("\n")[:-1]


def apply_change(graph: dict[str, Any], change: dict[str, Any]) -> None:
    elements = graph["members" if change["element"] == "vertex" else "edges"]
    if change["op"] == "delete":
        del elements[change["id"]]
        return
    if change["op"] == "create":
        elements[change["id"]] = {"to": change.get("to")}
    elements[change["id"]].update(change["properties"])
    for key in change.get("removed_properties", []):
        elements[change["id"]].pop(key, None)


def convert_to_state(graph: dict[str, Any]) -> dict[str, Any]:
    return {"members": {key.split(".")[1]: {name: value for name, value in properties.items() if name not in ("to", "padding")}
                        for key, properties in graph["members"].items() if "." in key},
            "edges": {edge["ref"]: {"target": int(edge["to"].split(".")[1]), "time": edge["time"], "amount": edge["amount"]}
                      for edge in graph["edges"].values()}}


def check_feed(lines: list[str], history: dict[str, Any]) -> list[str]:
    """Returns the violations: each acknowledged write appears once, whole and in real-time order, and no refused one."""
    attempts = {attempt["id"]: attempt for attempt in history["attempts"]}
    group_names = {attempt["group"] for attempt in history["attempts"]}
    graphs: dict[str, Any] = collections.defaultdict(lambda: {"members": {}, "edges": {}, "version": 0})
    violations, seen_ids, last_order, latest_start_time = [], set(), "", 0.0
    for line in lines:
        record = json.loads(line)
        if record["cursor"][:32] <= last_order:
            violations.append(f"the cursor does not increase: {line}")
        last_order = record["cursor"][:32]
        root = next((change for change in record["changes"] if change["id"] in group_names), None)
        if root is None:
            continue
        attempt, graph = attempts[root["properties"]["attempt"]], graphs[root["id"]]
        if attempt["outcome"] == RETRYABLE or attempt["version"] != graph["version"] + 1:
            violations.append(f"attempt={attempt} is refused, repeated or follows a gap after version={graph['version']}")
            break
        if attempt["outcome"] == OK and attempt["end_time"] < latest_start_time:
            violations.append(f"attempt={attempt} follows a write that was sent after its acknowledgement")
        seen_ids.add(attempt["id"])
        latest_start_time, graph["version"] = max(latest_start_time, attempt["start_time"]), attempt["version"]
        for change in record["changes"]:
            apply_change(graph, change)
        if convert_to_state(graph) != history["states"][f"{root['id']}@{attempt['version']}"]:
            violations.append(f"the changes do not give the state of attempt={attempt}: {line}")
    violations += [f"attempt={attempt} is missing" for key, attempt in attempts.items() if attempt["outcome"] == OK and key not in seen_ids]
    return violations
