"""Looks up present and absent keys in a graph that outgrows the storage nodes' caches, so that their key filters answer (P1, P5, P6)."""
import itertools
import random
from collections.abc import Callable

from clients import CONSTRAINT, OK
from workload import Environment, Workload

INDEX = {"label": "key", "property": "code", "type": "string", "unique": True}
BATCH_SIZE, PADDING_LENGTH = 40, 900


class KeyWorkload(Workload):
    """A batch is a set of vertices that one write creates, each with a unique value and an edge with a supplied id."""

    def __init__(self, environment: Environment) -> None:
        super().__init__(environment)
        self.numbers = itertools.count()
        self.present_batches: list[int] = []
        # The batches that are dropped and created again. No other thread reads them.
        self.recreated_batches: list[int] = []

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [*[(self.add_batch, 0.05)] * 3, (self.recreate_batch, 0.2), *[(self.read_batches, 0.05)] * 2, (self.add_duplicate, 0.05)]

    def list_keys(self, batch: int) -> list[str]:
        return [f"{self.prefix}-{batch}-{index}" for index in range(BATCH_SIZE)]

    def create_batch(self, batch: int) -> None:
        response = self.send_until_decided("g" + "".join(
            f".addV('key').property(T.id,'{key}').property('code','{key}').property('padding','{'x' * PADDING_LENGTH}').as('v')"
            f".addE('self').to('v').property(T.id,'{key}')" for key in self.list_keys(batch)) + ".iterate()")
        self.counts["created vertices"] += BATCH_SIZE
        if response.outcome != OK:
            self.report_violation("a free key was refused", message=response.data)

    def add_batch(self) -> None:
        self.create_batch(batch := next(self.numbers))
        self.present_batches.append(batch)

    def recreate_batch(self) -> None:
        if len(self.recreated_batches) < 20:
            self.create_batch(batch := next(self.numbers))
            self.recreated_batches.append(batch)
            return
        keys = self.list_keys(batch := random.choice(self.recreated_batches))
        transaction = self.begin_transaction()
        transaction.send("g.inject(0)")
        self.send_until_decided(f"g.V({repr(keys)[1:-1]}).drop()")
        self.check_keys([], keys)
        response = transaction.send(f"g.V({repr(keys)[1:-1]}).count()")
        transaction.roll_back()
        if response.outcome == OK and response.data != [BATCH_SIZE]:
            self.report_violation("an earlier snapshot lacks a dropped vertex", response=response)
        self.create_batch(batch)
        self.check_keys(keys, [])

    def read_batches(self) -> None:
        if self.present_batches:
            self.check_keys([key for batch in random.choices(self.present_batches, k=2) for key in self.list_keys(batch)],
                            self.list_keys(-random.getrandbits(40) - 1))

    def check_keys(self, present_keys: list[str], absent_keys: list[str]) -> None:
        keys = repr(list({*present_keys, *absent_keys}))[1:-1]
        for steps in (f"V({keys}).values('code')", f"V().has('key','code',within({keys})).id()", f"E({keys}).id()"):
            if (response := self.send(f"g.{steps}")).outcome == OK:
                self.counts["checked keys"] += len(present_keys) + len(absent_keys)
                if wrong_keys := set(response.data) ^ set(present_keys):
                    self.report_violation("a look-up is wrong", steps=steps[:20], wrong_keys=sorted(wrong_keys))

    def add_duplicate(self) -> None:
        if self.present_batches:
            key = random.choice(self.list_keys(random.choice(self.present_batches)))
            steps = random.choice([f"property(T.id,'{key}')", f"property('code','{key}')", f"as('v').addE('self').to('v').property(T.id,'{key}')"])
            response = self.send(f"g.addV('key').{steps}.iterate()")
            self.counts["refused duplicates"] += response.outcome == CONSTRAINT
            if response.outcome == OK:
                self.report_violation("a duplicate was accepted", response=response)

    def check_final_state(self) -> None:
        for start in range(0, len(self.present_batches), 20):
            self.check_keys([key for batch in self.present_batches[start:start + 20] for key in self.list_keys(batch)], [])
