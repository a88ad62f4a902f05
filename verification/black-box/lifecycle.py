"""Workloads for the front cache's entries and replicated filters, and for the cluster's own removals."""
import collections
import random
import time
import uuid
from collections.abc import Callable

from clients import OK
from workload import Environment, Workload


class RegisterWorkload(Workload):
    """Reads many vertices often and writes each seldom, so that a front cache which misses one write serves a stale entry (P6)."""

    VERTEX_COUNT, WRITER_COUNT, READ_COUNT = 480, 12, 120
    # The rows take 3.5 MB in all, so that a small cache evicts.
    PADDING_STEP = 30
    READS = ["project('id','value').by(id()).by('value')", "outE('holds').project('id','value').by('owner').by('value')",
             "inE('holds').project('id','value').by('owner').by('value')"]

    def __init__(self, environment: Environment) -> None:
        super().__init__(environment)
        self.sent_values, self.known_values = [0] * self.VERTEX_COUNT, [0] * self.VERTEX_COUNT

    def load_data(self) -> None:
        for start in range(0, self.VERTEX_COUNT, 40):
            self.send_until_decided("g" + "".join(
                f".addV('register').property(T.id,'{self.prefix}-{index}').property('value',0)"
                f".property('padding','{'x' * index * self.PADDING_STEP}').as('v').addE('holds').to('v')"
                f".property('owner','{self.prefix}-{index}').property('value',0)" for index in range(start, start + 40)) + ".iterate()")

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [*[(lambda index=index: self.write_register(index), 0.1) for index in range(self.WRITER_COUNT)],
                *[(self.read_registers, 0.04)] * 3]

    def write_register(self, writer_index: int) -> None:
        """Each writer keeps one connection, so that some continue while a front server is paused."""
        self.local.connection = getattr(self.local, "connection", None) or self.choose_connection()
        index = random.randrange(writer_index, self.VERTEX_COUNT, self.WRITER_COUNT)
        value = self.sent_values[index] = self.sent_values[index] + 1
        # The condition keeps a write with an unknown outcome from overwriting a later one.
        script = (f"g.V('{self.prefix}-{index}').has('value',lt({value})).property('value',{value})"
                  f".outE('holds').property('value',{value}).iterate()")
        if self.send(script, self.local.connection).outcome == OK:
            self.counts["acknowledged writes"] += 1
            self.known_values[index] = value

    def read_registers(self) -> None:
        start = random.randrange(0, self.VERTEX_COUNT, self.READ_COUNT)
        indexes, min_values = range(start, start + self.READ_COUNT), list(self.known_values)
        response = self.send(f"g.V({repr([f'{self.prefix}-{index}' for index in indexes])[1:-1]}).{random.choice(self.READS)}")
        if response.outcome == OK:
            self.counts["checked values"] += len(indexes)
            values = {row["id"]: row["value"] for row in response.data}
            wrong_values = [(index, min_values[index], values.get(f"{self.prefix}-{index}")) for index in indexes
                            if not min_values[index] <= values.get(f"{self.prefix}-{index}", -1) <= self.sent_values[index]]
            if wrong_values or len(response.data) != len(indexes):
                self.report_violation("a stale or missing register", index_expected_actual=wrong_values, steps=response.script[-70:])


class FilterWorkload(Workload):
    """Flags vertices that were never flagged, while readers test so many that the front servers replicate the filter (P6)."""

    VERTEX_COUNT, WINDOW_SIZE, STRIDE = 24_000, 600, 10

    def __init__(self, environment: Environment) -> None:
        super().__init__(environment)
        # Every STRIDE-th vertex is flagged in turn.
        self.sent_count, self.acknowledged_count = 0, 0

    def load_data(self) -> None:
        for start in range(0, self.VERTEX_COUNT, 200):
            self.send_until_decided(f"g.addV('shelf').property(T.id,'shelf{start // 200}').as('s')" + "".join(
                f".addV('card').property(T.id,'card{index}').addE('holds').from('s')" for index in range(start, start + 200)) + ".iterate()")

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [(self.flag_card, 0.15), *[(self.read_flags, 0.03)] * 2]

    def flag_card(self) -> None:
        index = self.sent_count * self.STRIDE
        if index < self.VERTEX_COUNT:
            self.sent_count += 1
            padding = f".property('padding','{'x' * 40_000}')" if random.random() < 0.03 else ""
            self.send_until_decided(f"g.V('card{index}').property('flagged',true){padding}.iterate()")
            self.acknowledged_count = self.sent_count
            self.read_flags()

    def read_flags(self) -> None:
        min_count = self.acknowledged_count
        start = max(0, min(min_count * self.STRIDE // 200 * 200 - 200, self.VERTEX_COUNT - self.WINDOW_SIZE))
        indexes = range(start, start + self.WINDOW_SIZE)
        shelves = ",".join(f"'shelf{index // 200}'" for index in indexes[::200])
        response = self.send(f"g.V({shelves}).out('holds').has('flagged',true).id()")
        if response.outcome == OK:
            self.counts["checked reads"] += 1
            if not any(sorted(response.data) == sorted(f"card{index}" for index in indexes[::self.STRIDE] if index < count * self.STRIDE)
                       for count in range(min_count, self.sent_count + 1)):
                self.report_violation("a filtered read matches no allowed state", response=response, min_count=min_count)


class ExpiryWorkload(Workload):
    """Sessions expire whole, never early, never after a timely renewal, and never reappear (X2, X3, P5)."""

    LIFETIME_SECONDS = 4

    def __init__(self, environment: Environment) -> None:
        super().__init__(environment)
        # By id, the wall time before which the session must exist.
        self.expiry_times: dict[str, float] = {}
        self.recent_ids: collections.deque[str] = collections.deque(maxlen=100)
        self.removed_ids: set[str] = set()

    def load_data(self) -> None:
        self.send_until_decided("g.addV('user').property(T.id,'user').iterate()")

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [(self.add_session, 0.2), (self.renew_session, 0.1), (self.read_sessions, 0.04)]

    def add_session(self) -> None:
        session_id, now = f"s{uuid.uuid4().hex[:10]}", time.time()
        # Expiry marks a vertex with more than 32 edges, and removes it in several transactions.
        edge_count = 40 if random.random() < 0.1 else 0
        response = self.send(f"g.addV('session').property(T.id,'{session_id}').property('seen',{int(now * 1000)}L).as('s')"
                             ".addE('of').to(V('user')).property('weight',1)"
                             f".addE('viewed').from(V('user')).to('s').property('weight',2).property('seen',{int(now * 1000)}L)"
                             + ".addE('visited').from('s').to(V('user')).property('weight',3)" * edge_count + ".iterate()")
        if response.outcome == OK:
            self.expiry_times[session_id] = now + self.LIFETIME_SECONDS
            self.recent_ids.append(session_id)

    def renew_session(self) -> None:
        due_ids = [key for key in list(self.recent_ids) if key not in self.removed_ids and self.expiry_times[key] < time.time() + 0.1]
        if due_ids and random.random() < 0.3:
            session_id, now = random.choice(due_ids), time.time()
            response = self.send(f"g.V('{session_id}').property('seen',{int(now * 1000)}L).count()")
            if response.outcome == OK and response.data == [1]:
                self.counts["renewals"] += 1
                self.expiry_times[session_id] = now + self.LIFETIME_SECONDS

    def read_sessions(self) -> None:
        ids, expiry_times, removed_ids = list(self.recent_ids), dict(self.expiry_times), set(self.removed_ids)
        if not ids:
            return
        vertices = f"V({repr(ids)[1:-1]})"
        response = self.send(f"g.inject(0).project('rows','out','in').by(__.{vertices}.id().fold())"
                             f".by(__.{vertices}.where(outE('of')).id().fold()).by(__.V('user').in('of').id().fold())")
        if response.outcome != OK:
            return
        self.counts["checked reads"] += 1
        rows, out_ids, in_ids = (set(response.data[0][key]) & set(ids) for key in ("rows", "out", "in"))
        early_ids = [key for key in set(ids) - in_ids if time.time() < expiry_times[key] - 0.002]
        if out_ids != in_ids or not in_ids <= rows or rows & removed_ids or early_ids:
            self.report_violation("a session is partial, removed early or back", response=response, early_ids=early_ids,
                                  returned_ids=list(rows & removed_ids), partial_ids=list((out_ids ^ in_ids) | (in_ids - rows)))
        self.removed_ids |= set(ids) - rows
        self.counts["removed sessions"] = len(self.removed_ids)
