"""Workloads in which several clients write the same elements."""
import collections
import itertools
import random
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from clients import CONSTRAINT, OK, UNKNOWN, Response
from workload import Environment, Workload


class ComponentWorkload(Workload):
    """Writes different components of one composite value concurrently. Each search must equal the direct reads of its request (P3, P5)."""

    VERTEX_COUNT, VALUE_COUNT, UNIQUE_VALUE_COUNT = 3, 3, 3
    VERTICES = "V(" + ",".join(f"'pair{index}'" for index in range(VERTEX_COUNT)) + ")"

    def load_data(self) -> None:
        for index in range(self.VERTEX_COUNT):
            self.send_until_decided(f"g.addV('pair').property(T.id,'pair{index}').property('x',0).property('y',0).iterate()")
        self.send_until_decided("g" + "".join(f".addV('register').property(T.id,'register{index}')" for index in range(8)) + ".iterate()")
        for index in range(self.VERTEX_COUNT):
            self.send_until_decided(f"g.V('pair{index}').addE('link').to(V('pair0')).property('name','link{index}').iterate()")

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [*[(self.write_component, 0.04)] * 10, *[(self.compare_search, 0.02)] * 5]

    def write_component(self) -> None:
        index, key = random.randrange(self.VERTEX_COUNT), random.choice("xyxyuv")
        element = f"V('pair{index}')" + (".outE('link')" if key in "xy" and random.random() < 0.4 else "")
        value = random.randrange(self.VALUE_COUNT if key in "xy" else self.UNIQUE_VALUE_COUNT)
        change = f"properties('{key}').drop()" if random.random() < 0.1 else f"property('{key}',{value}{random.choice(['', 'L', '.0d'])})"
        source = "g.with('isolation','snapshot')" if random.random() < 0.3 else "g"
        script, choice = f"{source}.{element}.{change}.iterate()", random.random()
        if random.random() < 0.7:  # Only commits with several participants can apply out of order.
            script += f";{source}.V('register{random.randrange(8)}','register{random.randrange(8)}').property('written',true).iterate()"
        if choice < 0.02:
            script = (f"g.V('pair{index}').outE('link').drop().iterate();"
                      f"g.V('pair{index}').addE('link').to(V('pair0')).property('name','link{index}').property('x',{value % 3}).iterate()")
        if choice > 0.9:
            transaction = self.begin_transaction()
            transaction.send(script)
            response = transaction.commit()
        else:
            response = self.send(script)
        self.counts[f"component writes {response.outcome}"] += 1
        if response.outcome == CONSTRAINT and key in "xy":
            self.report_violation("a write of a non-unique component was refused", response=response)

    def compare_search(self) -> None:
        start, direct, first, second, identity = random.choice([
            ("V().hasLabel('pair')", self.VERTICES, "x", "y", "id()"),
            ("V().hasLabel('pair')", self.VERTICES, "u", "v", "id()"),
            ("E().hasLabel('link')", f"{self.VERTICES}.outE('link')", "x", "y", "values('name')")])
        first_value = random.randrange(self.VALUE_COUNT)
        second_values = range(self.UNIQUE_VALUE_COUNT if first == "u" else self.VALUE_COUNT)
        searches = [f"{start}.has('{first}',{first_value}).has('{second}',{value}).{identity}" for value in second_values]
        searches.append(f"{start}.has('{first}',{first_value}).{identity}")
        direction = random.choice(["asc", "desc"])
        searches.append(f"{start}.has('{first}',gte(0)).order().by('{first}',{direction}).limit(1).values('{first}')")
        rows = f"{direct}.project('id','first','second').by({identity})" + "".join(
            f".by(coalesce(values('{key}'),constant(-1)))" for key in (first, second))
        keys = [f"q{index}" for index in range(len(searches) + 1)]
        # The hops delay the searches, which then need the postings that were retired after their snapshot.
        source = f"V('pair0').repeat(out('link')).times({random.choice([5, 30, 150])})" if random.random() < 0.2 else "inject(0)"
        response = self.send(f"g.{source}.project({repr(keys)[1:-1]})" + "".join(f".by(__.{steps}.fold())" for steps in [*searches, rows]))
        if response.outcome != OK:
            return
        self.counts["compared searches"] += len(searches)
        *results, extreme, stored = (response.data[0][key] for key in keys)
        if extreme != sorted((row["first"] for row in stored if row["first"] >= 0), reverse=direction == "desc")[:1]:
            self.report_violation("an ordered search differs from the direct reads", response=response)
        for result, value in zip(results, [*second_values, None]):
            if sorted(result) != sorted(row["id"] for row in stored if row["first"] == first_value and value in (None, row["second"])):
                self.report_violation("a search differs from the direct reads", response=response)
        values = [(row["first"], row["second"]) for row in stored if -1 not in (row["first"], row["second"])]
        if len(stored) != self.VERTEX_COUNT or (first == "u" and len(set(values)) < len(values)):
            self.report_violation("a missing element, or a duplicate of a unique composite", response=response)

    def check_final_state(self) -> None:
        for first, second in itertools.product(range(self.UNIQUE_VALUE_COUNT), repeat=2):
            owners = self.send_until_decided(f"g.{self.VERTICES}.has('u',{first}).has('v',{second}).id()").data
            response = self.send_until_decided(f"g.addV('pair').property('u',{first}).property('v',{second}).iterate()")
            if response.outcome != (CONSTRAINT if owners else OK):
                self.report_violation("a claim differs from the stored values", response=response, owners=owners)


class CounterWorkload(Workload):
    """Increments have distinct results in real-time order, and transfers keep their sum (P6, E1, E2)."""

    ACCOUNT_COUNT = 8

    def __init__(self, environment: Environment) -> None:
        super().__init__(environment)
        self.counter_id, self.account_ids = f"{self.prefix}-counter", [f"{self.prefix}-{index}" for index in range(self.ACCOUNT_COUNT)]
        self.increments: list[int] = []
        self.highest_value, self.unknown_count = 0, 0

    def load_data(self) -> None:
        for name in [self.counter_id, *self.account_ids]:
            balance = 0 if name == self.counter_id else 20
            self.send_until_decided(f"g.addV('ledger').property(T.id,'{name}').property('balance',{balance}).iterate()")

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [*[(self.increment_counter, 0.03)] * 6, *[(self.transfer_amount, 0.05)] * 3, (self.read_balances, 0.02)]

    def increment_counter(self) -> None:
        script = f"g.V('{self.counter_id}').property('balance',union(values('balance'),constant(1)).sum()).values('balance')"
        min_value, choice = self.highest_value + 1, random.random()
        if choice < 0.05:
            key = str(uuid.uuid4())
            response, copy = self.send(script, idempotencyKey=key), self.send(script, idempotencyKey=key)
            if response.outcome == copy.outcome == OK and response.data != copy.data:
                self.report_violation("two copies with one idempotency key differ", response=response, copy=copy)
            response = min(response, copy, key=lambda attempt: (attempt.outcome != OK, attempt.outcome != UNKNOWN))
        else:
            response = self.send_until_decided(script) if choice < 0.2 else self.send(script)
        with self.lock:
            self.unknown_count += response.outcome == UNKNOWN
            if response.outcome == OK:
                self.increments.append(response.data[0])
                self.highest_value = max(self.highest_value, response.data[0])
                if response.data[0] < min_value:
                    self.report_violation("an increment precedes an acknowledged one", response=response, min_value=min_value)

    def transfer_amount(self) -> None:
        source, target = (f"V('{account_id}')" for account_id in random.sample(self.account_ids, 2))
        amount = random.randint(1, 15)
        if random.random() < 0.5:
            self.send(f"g.{source}.has('balance',gte({amount})).property('balance',union(values('balance'),constant(-{amount})).sum())"
                      f".{target}.property('balance',union(values('balance'),constant({amount})).sum()).iterate()")
            return
        transaction = self.begin_transaction()
        balances = [transaction.send(f"g.{account}.values('balance')") for account in (source, target)]
        if not transaction.has_failed:
            amount = min(amount, balances[0].data[0])
            transaction.send(f"g.{source}.property('balance',{balances[0].data[0] - amount}).iterate()")
            transaction.send(f"g.{target}.property('balance',{balances[1].data[0] + amount}).iterate()")
            transaction.commit()

    def read_balances(self) -> None:
        min_value = self.highest_value
        response = self.send(f"g.union(__.V('{self.counter_id}').values('balance').fold(),"
                             f"__.V({repr(self.account_ids)[1:-1]}).values('balance').fold())")
        if response.outcome == OK:
            self.counts["checked sums"] += 1
            (value,), balances = sorted(response.data, key=len)
            if sum(balances) != 20 * self.ACCOUNT_COUNT or min(balances) < 0 or value < min_value:
                self.report_violation("a wrong sum or a stale counter", response=response, min_value=min_value)
            with self.lock:
                self.highest_value = max(self.highest_value, value)

    def check_final_state(self) -> None:
        self.read_balances()
        self.counts["acknowledged increments"] = len(self.increments)
        duplicates = [value for value, count in collections.Counter(self.increments).items() if count > 1]
        value = self.send_until_decided(f"g.V('{self.counter_id}').values('balance')").data[0]
        if duplicates or not 0 <= value - len(self.increments) <= self.unknown_count:
            self.report_violation("a lost, repeated or refused increment", duplicates=duplicates[:10], value=value,
                                  acknowledged_count=len(self.increments), unknown_count=self.unknown_count)


class UpsertWorkload(Workload):
    """Of several clients that search for a key and then create it, at most one does. Whoever learns of it then finds it (P2, P6, T5)."""

    # The search for KEY, and the write that makes it succeed. OWN is a vertex that only this client writes.
    UPSERTS = [
        ("V().has('member','tag','KEY')", "addV('member').property('tag','KEY')"),
        ("V().has('member','group','KEY').has('a',1)", "addV('member').property('group','KEY').property('a',1)"),
        ("V().has('member','group','KEY').has('slot',1)", "addV('member').property('group','KEY').property('slot',1)"),
        ("E().has('sent','ref','KEY')", "V('OWN').addE('sent').to(V('OWN')).property('ref','KEY')"),
        ("E().has('sent','group','KEY').has('amount',gt(0))", "V('OWN').addE('sent').to(V('OWN')).property('group','KEY').property('amount',1)"),
        ("inject('KEY').as('r').E().hasLabel('sent').where(eq('r')).by('ref').by()", "V('OWN').addE('sent').to(V('OWN')).property('ref','KEY')"),
        ("E().hasLabel('sent').or(has('ref','KEY'),has('group','KEY').has('amount',1))", "V('OWN').outE('sent').property('amount',1)"),
        ("V('KEY')", "addV('member').property(T.id,'KEY')"),
        ("V().has('member','group','KEY').has('a',1).has('b',1)", "V('OWN').property('a',1)"),
        ("E().has('sent','group','KEY').has('amount',1)", "V('OWN').outE('sent').property('amount',1)"),
    ]
    CLIENT_COUNT = 4

    def __init__(self, environment: Environment) -> None:
        super().__init__(environment)
        self.pool = ThreadPoolExecutor(self.CLIENT_COUNT)
        self.searches: dict[str, bool] = {}

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [(self.race_upserts, 0.05)]

    def race_upserts(self) -> None:
        key, kind = f"k{uuid.uuid4().hex[:10]}", random.randrange(len(self.UPSERTS))
        search, write = (steps.replace("KEY", key) for steps in self.UPSERTS[kind])
        own_ids = [f"{key}.{index}" for index in range(self.CLIENT_COUNT)]
        if "OWN" in write:
            self.send_until_decided(";".join(
                f"g.addV('member').property(T.id,'{own_id}').property('group','{key}').property('a',0).property('b',1).as('v')"
                f".addE('sent').to('v').property('group','{key}').property('amount',0).iterate()" for own_id in own_ids))
        responses = list(self.pool.map(lambda own_id: self.run_upsert(search, write.replace("OWN", own_id)), own_ids))
        self.counts["races"] += 1
        self.searches[search] = any(response.outcome == OK for response in responses)
        if sum(response.outcome == OK and response.data == ["created"] for response in responses) > 1:
            self.report_violation("two upserts created one key", responses=responses)

    def run_upsert(self, search: str, write: str) -> Response:
        script = f"g.{search}.fold().coalesce(unfold().constant('found'),__.{write}.constant('created'))"
        if ("slot" in write or "T.id" in write) and random.random() < 0.5:
            script = f"g.{write}.constant('created')"
        if random.random() < 0.25:
            transaction = self.begin_transaction()
            data = transaction.send(script).data
            response = transaction.commit()
            response.data = data
        else:
            response = self.send(script)
        if response.outcome in (OK, CONSTRAINT) and (count := self.send(f"g.{search}.count()")).outcome == OK and count.data != [1]:
            self.report_violation("a search after an upsert does not find one element", response=response, count=count)
        return response

    def check_final_state(self) -> None:
        for search, is_acknowledged in self.searches.items():
            response = self.send_until_decided(f"g.{search}.count()")
            if response.data not in ([[1]] if is_acknowledged else [[0], [1]]):
                self.report_violation("a lost or duplicated upsert", response=response)
