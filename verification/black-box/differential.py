"""Keeps equal elements under an indexed and an unindexed label, and compares random searches of both (I1)."""
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from clients import OK
from workload import Environment, Workload

LONG_TEXT = "x" * 3000
# By property, its index type and its values as Gremlin literals.
PROPERTIES = {
    "s": ("string", ["''", "'a'", r"'a\u0000'", r"'a\u0000b'", r"'a\u0001'", "'ab'", "'b'", r"'\uffff'", r"'\ud83d\ude00'", r"'\u00ff'",
                     f"'{LONG_TEXT}'", f"'{LONG_TEXT}a'", f"'{LONG_TEXT}b'"]),
    "n": ("long", ["-1", "0", "1", "1L", "1.0d", "2", "255", "256", "16777217", "9223372036854775807L", "-9223372036854775808L"]),
    "d": ("double", ["0.0d", "-0.0d", "NaN", "Infinity", "-Infinity", "0.1f", "0.1d", "1", "1.5d", "1.5f", "16777217"]),
    "t": ("datetime", ["datetime('2027-01-01T00:00:00Z')", "datetime('2027-01-01T01:00:00+01:00')", "datetime('1960-01-01T00:00:00Z')",
                       "datetime('2027-01-01T00:00:00.001Z')"]),
    "f": ("boolean", ["true", "false"]),
    "p": ("ip", ["'10.0.0.1'", "'10.0.0.10'", "'9.0.0.1'", "'::ffff:10.0.0.1'", "'2001:db8::1'", "'2001:DB8:0::1'"]),
    "w": ("string", ["'Ann Lee'", "'ann lee'", "'Ann'", "'Lee'", "''"]),
}
EXTRA_OPERANDS = ["0.5d", "1.5m", "16777216f", "1e30d", "'a'", "null", "NaN", "1", "1n", "[1]"]
COMPONENT_LISTS = ["sn", "nsd", "ds", "tfn", "ps", "fp", "fw"]
INDEXES: list[dict[str, Any]] = [
    {"element": element, "label": "indexed", "properties": list(keys), "types": [PROPERTIES[key][0] for key in keys]}
    for element in ("vertex", "edge") for keys in COMPONENT_LISTS
] + [{"element": "edge", "label": "indexed", "property": key, "type": PROPERTIES[key][0]} for key in "dpw"]
# `name` is distinct, so these never refuse a write, but their claims serve searches.
INDEXES += [{"label": "indexed", "properties": [key, "name"], "types": [PROPERTIES[key][0], "long"], "unique": True} for key in "sdtp"]
ELEMENT_COUNT = 120


def choose_value(key: str) -> str:
    return random.choice(PROPERTIES[key][1])


def choose_predicate(key: str, depth: int = 0) -> str:
    first, second = (random.choice(EXTRA_OPERANDS) if random.random() < 0.1 else choose_value(key) for _ in range(2))
    predicates = [*(f"{name}({first})" for name in ("eq", "neq", "lt", "lte", "gt", "gte")),
                  *(f"{name}({first},{second})" for name in ("within", "without", "between", "inside", "outside"))]
    if key in "spw":
        predicates += [f"{name}({choose_value(key)})" for name in ("startingWith", "startingWith", "notStartingWith", "containing")]
    if depth == 0 and random.random() < 0.15:
        return f"{random.choice(predicates)}.{random.choice(['and', 'or'])}({choose_predicate(key, 1)})"
    return random.choice(predicates)


def choose_batch() -> str:
    """Returns look-ups or upserts for many rows, which the front server batches."""
    keys, choice = random.choice(COMPONENT_LISTS)[:2], random.random()
    if choice < 0.4:
        sources = ",".join(f"'LABEL{name}'" for name in random.sample(range(ELEMENT_COUNT), 12))
        keys_or_name = random.choice([keys, [random.choice("sdtp"), "name"]])
        return (f"g.V({sources}).as('a').V().hasLabel('LABEL')" + "".join(f".where(eq('a')).by('{key}')" for key in keys_or_name)
                + ".values('name').order()")
    rows = [",".join(f"'{key}':{choose_value(key)}" for key in keys) for _ in range(6)]
    maps = ",".join(f"[(T.label):'LABEL',{row}]" for row in random.choices(rows, k=12))
    changed_key = random.choice(keys)
    on_match = f".option(Merge.onMatch,['{changed_key}':{choose_value(changed_key)}])" if random.random() < 0.5 else ""
    merge = "mergeV()" if choice < 0.7 else "mergeE().option(Merge.onCreate,[(Direction.OUT):'LABEL0',(Direction.IN):'LABEL1'])"
    return f"g.inject([{maps}]).unfold().{merge}{on_match}.coalesce(values('name'),constant(-1)).order()"


def choose_search() -> str:
    choice, keys = random.random(), random.choice(COMPONENT_LISTS)
    if choice < 0.2:
        return choose_batch()
    if choice < 0.3:
        key, names = random.choice("sdtp"), random.sample(range(ELEMENT_COUNT), 40)
        return f"g.V().has('LABEL','{key}',{choose_value(key)}).has('name',within({names})).values('name').order()"
    equal_count = random.randint(0, len(keys))
    tests = [f"has('{key}',{choose_value(key) if random.random() < 0.8 else f'within({choose_value(key)},{choose_value(key)})'})"
             for key in keys[:equal_count]]
    for key in random.choices([*keys[equal_count:equal_count + 1] * 4, *keys, random.choice(list(PROPERTIES))], k=random.randint(0, 2)):
        tests.append(random.choice([f"has('{key}',{choose_predicate(key)})"] * 8 + [f"has('{key}')", f"hasNot('{key}')"]))
    random.shuffle(tests)
    key, other_key = keys[min(equal_count, len(keys) - 1)], random.choice(keys)
    direction, other_direction = random.choices(["asc", "desc"], k=2)
    order = f"order().by('{key}',{direction})"
    ending = random.choice([
        "values('name').order()", "values('name').order()", "count()", "limit(2).count()",
        f"{order}.by('name').limit({random.choice([1, 3, 30])}).values('name')",
        f"{order}.by('{other_key}',{other_direction}).by('name').range(1,5).values('name')",
        f"{order}.by(T.id,{other_direction}).limit(4).values('name')", f"{order}.by('name').tail(2).values('name')",
        f"{order}BARRIER.range({random.randrange(4)},6).values('name')", f"{order}BARRIER.tail(3).values('name')",
        f"{order}.limit(5).count()", f"values('{key}').{random.choice(['max', 'min'])}().is({choose_predicate(key)}).count()"])
    return ".".join([f"g.{random.choice('VE')}().hasLabel('LABEL')", *tests, ending])


def choose_write() -> str:
    name, choice = random.randrange(ELEMENT_COUNT), random.random()
    element, key = f"g.{random.choice('VE')}('LABEL{name}')", random.choice(list(PROPERTIES))
    return f"{element}.properties('{key}').drop()" if choice < 0.15 else f"{element}.property('{key}',{choose_value(key)})"


class DifferentialWorkload(Workload):
    def __init__(self, environment: Environment) -> None:
        super().__init__(environment)
        self.pool = ThreadPoolExecutor(8)

    def load_data(self) -> None:
        for name in range(ELEMENT_COUNT):
            properties = f".property(T.id,'LABEL{name}').property('name',{name})" + "".join(
                f".property('{key}',{choose_value(key)})" for key in PROPERTIES if random.random() < 0.85)
            self.write_both([f"g.addV('LABEL'){properties}", f"g.V('LABEL{name // 9}').addE('LABEL').to(V('LABEL{name // 3}')){properties}"])

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [(self.compare_searches, 0.3)]

    def write_both(self, statements: list[str]) -> None:
        self.send_until_decided(";".join(f"{statement}.iterate()".replace("LABEL", label)
                                         for label in ("indexed", "plain") for statement in statements))

    def compare_searches(self) -> None:
        self.write_both([choose_write() for _ in range(20)])
        list(self.pool.map(self.compare_search, [choose_search() for _ in range(40)]))

    def compare_search(self, search: str) -> None:
        # A search after uncommitted writes must include them.
        pending = ";".join(f"{choose_write()}.iterate()" for _ in range(30)) if random.random() < 0.15 else ""
        responses = []
        # The order of ties depends on the ids, so a page of it is compared with the whole sort of the same label.
        variants = [("indexed", ""), ("indexed", ".fold().unfold()")] if "BARRIER" in search else [("indexed", ""), ("plain", "")]
        for label, barrier in variants:
            script = search.replace("LABEL", label).replace("BARRIER", barrier)
            if pending or "merge" in search:
                transaction = self.begin_transaction()
                transaction.send(pending.replace("LABEL", label) or "g.inject(0)")
                responses.append(transaction.send(script))
                transaction.roll_back()
            else:
                responses.append(self.send(script))
        if all(response.outcome == OK for response in responses):
            self.counts["compared searches"] += 1
            self.counts["compared searches with results"] += responses[1].data not in ([], [0])
            if responses[0].data != responses[1].data:
                self.report_violation("an index changes a result", search=search.replace(LONG_TEXT, "LONG_TEXT"),
                                      indexed=responses[0].data, plain=responses[1].data, pending=pending.replace(LONG_TEXT, "LONG_TEXT"))


class EdgeCountWorkload(Workload):
    """Compares the stored counts of the other workloads' edges with a scan of the same snapshot."""

    SCRIPT = "g.E(){test}.count().project('stored','scanned').by().by(__.V().inE({labels}).count())"

    def check_final_state(self) -> None:
        plan = self.send_until_decided(f"{self.SCRIPT.format(test='', labels='')}.explain()").data[0]
        if "(count" not in plan or "(scan" not in plan:
            self.report_violation("the plan does not compare a count with a scan", plan=plan)

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [(self.compare_counts, 0.5)]

    def compare_counts(self) -> None:
        labels = random.choice(["", "'sent'", "'sent'", "'of','viewed','has','link','absent'"])
        response = self.send(self.SCRIPT.format(test=f".hasLabel({labels})" if labels else "", labels=labels))
        if response.outcome == OK:
            self.counts["compared counts"] += 1
            if response.data[0]["stored"] != response.data[0]["scanned"]:
                self.report_violation("a stored count differs from a scan", response=response)
