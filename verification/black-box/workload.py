"""What the workloads share: a client that records its requests, and the threads of one workload process."""
import collections
import json
import multiprocessing
import random
import re
import threading
import time
import traceback
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from clients import (INVALID, OK, RETRYABLE, UNDOCUMENTED, UNKNOWN, Endpoint, Response, WebSocketClient, create_connections,
                     send_script)

MAX_REPORTED_VIOLATION_COUNT = 20
MAX_THREAD_ENDPOINT_COUNT = 4


@dataclass
class Environment:
    directory: Path
    endpoints: list[Endpoint]
    stop_event: Event
    # Multiplies the pause of each thread between two steps.
    pause_factor: float


class Workload:
    """Runs in its own process. It checks each response at once, and appends a failed check with its evidence to `violations.jsonl`."""

    def __init__(self, environment: Environment) -> None:
        self.environment = environment
        self.counts: collections.Counter[str] = collections.Counter()
        self.lock = threading.Lock()
        self.local = threading.local()
        # Distinguishes the ids of this run from those of earlier runs in the same cluster.
        self.prefix = uuid.uuid4().hex[:6]

    def load_data(self) -> None:
        """Runs before the first fault."""

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        """Returns, for each thread, the function that it repeats and its mean pause in seconds."""
        raise NotImplementedError

    def check_final_state(self) -> None:
        """Runs after the last fault and the last step."""

    def run(self, loaded_event: Event) -> None:
        self.call_guarded(self.load_data)
        loaded_event.set()
        threads = [threading.Thread(target=self.repeat_step, args=step) for step in self.list_steps()]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        self.call_guarded(self.check_final_state)
        (self.environment.directory / f"{type(self).__name__}.counts").write_text(json.dumps(self.counts, sort_keys=True))

    def repeat_step(self, step: Callable[[], None], pause_seconds: float) -> None:
        while not self.environment.stop_event.is_set():
            self.call_guarded(step)
            time.sleep(random.uniform(0, 2 * pause_seconds * self.environment.pause_factor))

    def call_guarded(self, function: Callable[[], None]) -> None:
        try:
            function()
        except Exception:
            self.report_violation("exception in the checker", traceback=traceback.format_exc())

    def report_violation(self, kind: str, **evidence: Any) -> None:
        self.counts[f"violation: {kind}"] += 1
        if self.counts[f"violation: {kind}"] <= MAX_REPORTED_VIOLATION_COUNT:
            record = {"kind": kind, "workload": type(self).__name__, "time": time.strftime("%T"), **evidence}
            with (self.environment.directory / "violations.jsonl").open("a") as output:
                output.write(json.dumps(record, default=lambda value: getattr(value, "__dict__", None) or repr(value)) + "\n")

    def choose_connection(self) -> Any:
        if not hasattr(self.local, "connections"):
            endpoints = self.environment.endpoints
            self.local.connections = create_connections(random.sample(endpoints, min(len(endpoints), MAX_THREAD_ENDPOINT_COUNT)))
        return random.choice(self.local.connections)

    def send(self, script: str, connection: Any = None, **options: Any) -> Response:
        response = send_script(connection or self.choose_connection(), script, evaluationTimeout=5000, **options)
        self.counts[f"requests {response.outcome}"] += 1
        if response.outcome in (INVALID, UNDOCUMENTED):
            self.report_violation("unexpected error", response=response)
        elif response.outcome != OK:
            self.counts["error " + re.sub(r"\w*\d[\w.]*", "N", response.data)[:70]] += 1
            if "Concurrent" not in response.data and response.outcome in (RETRYABLE, UNKNOWN):
                time.sleep(0.1)
        return response

    def send_until_decided(self, script: str) -> Response:
        """Resends with one idempotency key until the outcome is final, for at most 5 minutes."""
        key, start_time = str(uuid.uuid4()), time.monotonic()
        while True:
            response = self.send(script, idempotencyKey=key)
            if response.outcome not in (RETRYABLE, UNKNOWN):
                response.start_time = start_time
                return response
            if response.end_time - start_time > 300:
                raise TimeoutError(f"no final outcome within 300 s: {response}")

    def begin_transaction(self) -> "Transaction":
        while not isinstance(connection := self.choose_connection(), WebSocketClient):
            pass
        return Transaction(self, connection)


class Transaction:
    """A `g.tx()` in a session of its own. After a failed request, every further one is RETRYABLE without being sent."""

    def __init__(self, workload: Workload, connection: WebSocketClient) -> None:
        self.workload, self.connection, self.session_id = workload, connection, str(uuid.uuid4())
        self.start_time, self.has_failed = time.monotonic(), False
        self.send("g.tx().begin()")

    def send(self, script: str) -> Response:
        if self.has_failed:
            return Response(RETRYABLE, "an earlier request has failed", self.start_time, time.monotonic(), script)
        response = self.workload.send(script, self.connection, session=self.session_id)
        response.start_time = self.start_time
        if response.outcome != OK:
            self.has_failed = True
            self.connection.close()
        return response

    def commit(self) -> Response:
        response = self.send("g.tx().commit()")
        self.workload.counts[f"g.tx() commits {response.outcome}"] += 1
        return response

    def roll_back(self) -> None:
        self.send("g.tx().rollback()")


def start_workloads(workloads: list[Workload]) -> list[multiprocessing.Process]:
    """Returns when each workload has loaded its data."""
    loaded_events = [multiprocessing.Event() for _ in workloads]
    processes = [multiprocessing.Process(target=workload.run, args=(event,), daemon=True) for workload, event in zip(workloads, loaded_events)]
    for process in processes:
        process.start()
    for event in loaded_events:
        event.wait()
    return processes


def print_summary(directory: Path, workload_count: int) -> bool:
    """Returns whether all workloads have finished without a violation."""
    totals, count_paths = collections.Counter[str](), sorted(directory.glob("*.counts"))
    for path in count_paths:
        counts = json.loads(path.read_text())
        totals.update({key: count for key, count in counts.items() if key.startswith(("requests", "error"))})
        print(path.stem, {key: count for key, count in counts.items() if not key.startswith(("requests", "error"))})
    print("errors", {key[6:]: count for key, count in totals.most_common(16) if key.startswith("error")})
    violations = (directory / "violations.jsonl").read_text().splitlines()
    for line in violations[:5]:
        print("violation", line[:1500])
    is_clean = not violations and len(count_paths) == workload_count
    print("CLEAN" if is_clean else "FAILED", f"violation_count={len(violations)} finished_workloads={len(count_paths)}/{workload_count}",
          *(f"{key[9:]}={count}" for key, count in totals.most_common() if key.startswith("requests")), flush=True)
    return is_clean
