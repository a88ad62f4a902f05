"""Checks that every read returns a state that real time allows (P1, P2, P3, P5, P6, E1, E6).

A group is a root vertex, member vertices and edges between them. It has one writer, so its states are a sequence. A read must equal its
query on one state from the newest that any client had learned of at its start, through the newest that was proposed at its end.
"""
import copy
import itertools
import json
import random
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from clients import OK, RETRYABLE, UNKNOWN, Response
from workload import Environment, Workload

MEMBER_COUNT = 5
# These keep this workload and `UpsertWorkload` from scanning.
INDEXES: list[dict[str, Any]] = [
    {"label": "member", "properties": ["group", "slot"], "types": ["string", "long"], "unique": True},
    {"label": "member", "property": "tag", "type": "string"},
    {"element": "edge", "label": "sent", "property": "ref", "type": "string"},
    {"label": "member", "properties": ["group", "a", "b"], "types": ["string", "long", "long"]},
    {"element": "edge", "label": "sent", "properties": ["group", "amount"], "types": ["string", "long"]},
]


@dataclass
class Edge:
    target: int
    time: int
    amount: int


@dataclass
class State:
    """`members` maps an index to its properties, and `edges` a reference to an edge from the root. Version 0 has no root."""

    version: int = 0
    members: dict[int, dict[str, Any]] = field(default_factory=dict)
    edges: dict[str, Edge] = field(default_factory=dict)
    attempt_id: str = ""


@dataclass
class Group:
    name: str
    max_version: int
    max_edge_count: int
    states: list[State] = field(default_factory=lambda: [State()])
    # The times at which each state was first sent, and at which a client first learned of it or of a later one.
    send_times: list[float] = field(default_factory=lambda: [0.0])
    learn_times: list[float] = field(default_factory=lambda: [0.0])
    is_closed: bool = False
    edge_count: int = 0

    def learn_version(self, version: int, now: float) -> None:
        self.learn_times += [now] * (version + 1 - len(self.learn_times))

    def get_version_at(self, start_time: float) -> int:
        return next(version for version in reversed(range(len(self.learn_times))) if self.learn_times[version] < start_time)


# The steps after `g.`, and their result on a state. The order of the results does not count.
Query = tuple[str, Callable[[State], list[Any]]]


def choose_query(group: Group) -> Query:
    name, index, value = group.name, random.randrange(MEMBER_COUNT), random.randrange(3)
    root, member = f"V('{name}')", f"V('{name}.{index}')"
    all_members = "V(" + ",".join(f"'{name}.{index}'" for index in range(MEMBER_COUNT)) + ")"
    recent_edges = group.states[max(0, len(group.states) - random.randint(1, 2))].edges
    reference = random.choice([*recent_edges][-3:] or ["none"])
    limit, min_time = random.choice([1, 3, 20, 40]), random.randrange(max(0, group.edge_count - 10), group.edge_count + 1) * 1000

    def select_members(test: Callable[[dict[str, Any]], bool]) -> Callable[[State], list[Any]]:
        return lambda state: [f"{name}.{index}" for index, properties in state.members.items() if test(properties)]

    def select_edges(test: Callable[[Edge], bool]) -> Callable[[State], list[Any]]:
        return lambda state: [reference for reference, edge in state.edges.items() if test(edge)]

    def list_newest(state: State) -> list[Any]:
        return sorted(state.edges, key=lambda reference: -state.edges[reference].time)[:limit]

    def list_stamps(state: State) -> list[Any]:
        return [properties["stamp"] for properties in state.members.values()]

    return random.choice([
        (f"{root}.values('version')", lambda state: [state.version] if state.version else []),
        (f"{member}.values('stamp')", lambda state: [state.members[index]["stamp"]] if index in state.members else []),
        (f"{all_members}.values('stamp')", list_stamps),
        (f"{all_members}.has('a',{value}).id()", select_members(lambda properties: properties.get("a") == value)),
        (f"{root}.outE('sent').values('ref')", select_edges(lambda _: True)),
        (f"{root}.outE('sent').values('amount')", lambda state: [edge.amount for edge in state.edges.values()]),
        (f"{root}.outE('sent').has('time',gte({min_time})).values('ref')", select_edges(lambda edge: edge.time >= min_time)),
        (f"{root}.outE('sent').order().by('time',desc).limit({limit}).values('ref')", list_newest),
        (f"{root}.out('sent').values('stamp')", lambda state: [state.members[edge.target]["stamp"] for edge in state.edges.values()]),
        (f"{root}.out('sent','other').dedup().id()", lambda state: list({f"{name}.{edge.target}" for edge in state.edges.values()})),
        (f"{member}.inE('sent').values('ref')", select_edges(lambda edge: edge.target == index)),
        (f"{all_members}.in('sent').values('version')", lambda state: [state.version] * len(state.edges)),
        (f"V().has('member','tag','{name}/{value}').id()", select_members(lambda properties: properties["tag"] == f"{name}/{value}")),
        (f"V().has('member','group','{name}').values('stamp')", list_stamps),
        (f"V().has('member','group','{name}').has('a',{value}).id()", select_members(lambda properties: properties.get("a") == value)),
        (f"V().has('member','group','{name}').has('a',{value}).has('b',gte(1)).id()",
         select_members(lambda properties: properties.get("a") == value and properties.get("b", 0) >= 1)),
        (f"V().has('member','group','{name}').order().by('a',desc).limit(2).values('a')",
         lambda state: sorted(properties["a"] for properties in state.members.values() if "a" in properties)[-2:]),
        (f"V().has('member','group','{name}').has('slot',{value}).id()", select_members(lambda properties: properties["slot"] == value)),
        (f"E().has('sent','ref','{reference}').values('amount')",
         lambda state: [state.edges[reference].amount] if reference in state.edges else []),
        (f"E().has('sent','group','{name}').has('amount',{value}).values('ref')", select_edges(lambda edge: edge.amount == value)),
        (f"E().has('sent','group','{name}').has('amount',gt({value})).values('ref')", select_edges(lambda edge: edge.amount > value)),
    ])


def add_member(group: Group, state: State, index: int) -> str:
    slot = random.choice(list(set(range(MEMBER_COUNT + 1)) - {properties["slot"] for properties in state.members.values()}))
    state.members[index] = {"group": group.name, "slot": slot, "a": random.randrange(3), "b": random.randrange(3),
                            "tag": f"{group.name}/{random.randrange(3)}", "stamp": state.version}
    return f"g.addV('member').property(T.id,'{group.name}.{index}')" + "".join(
        f".property('{key}',{value!r})" for key, value in state.members[index].items())


def add_edge(group: Group, state: State) -> str:
    group.edge_count += 1
    time_base = group.edge_count if random.random() < 0.8 else random.randrange(group.edge_count)
    edge = Edge(random.choice(list(state.members)), time_base * 1000 + group.edge_count % 1000, random.randrange(3))
    while any(other.time == edge.time for other in state.edges.values()):
        edge.time += 1
    reference = f"{group.name}#{group.edge_count}"
    state.edges[reference] = edge
    supplied_id = f".property(T.id,'{reference}')" if random.random() < 0.3 else ""
    return (f"g.V('{group.name}').addE('sent').to(V('{group.name}.{edge.target}')){supplied_id}.property('ref','{reference}')"
            f".property('group','{group.name}').property('time',{edge.time}).property('amount',{edge.amount})")


def change_state(group: Group, state: State) -> str:
    """Applies one random change to `state`, and returns its traversal."""
    name, index, choice = group.name, random.randrange(MEMBER_COUNT), random.random()
    member = f"g.V('{name}.{index}')"
    if index not in state.members:
        return add_member(group, state, index)
    properties = state.members[index]
    if choice < 0.3 and len(state.edges) < group.max_edge_count:
        return add_edge(group, state)
    if choice < 0.5 and state.edges:
        reference = random.choice([*state.edges][-random.choice([3, 100]):])
        edge = random.choice([f"g.V('{name}').outE('sent').has('ref','{reference}')"] * 3 + [f"g.E().has('sent','ref','{reference}')"])
        if random.random() < 0.5:
            del state.edges[reference]
            return f"{edge}.drop()"
        state.edges[reference].amount = random.randrange(3)
        return f"{edge}.property('amount',{state.edges[reference].amount})"
    if choice < 0.52:
        del state.members[index]
        state.edges = {reference: edge for reference, edge in state.edges.items() if edge.target != index}
        return f"{member}.drop()"
    properties["stamp"] = state.version
    member += f".property('stamp',{state.version})"
    key = random.choice(["a", "b", "tag", "slot", "padding", "stamp"])
    if key == "stamp":
        return member
    if key == "padding":  # The change stream omits a mutation above 2 KiB.
        return f"{member}.property('padding','{'x' * random.choice([10, 10, 10, 3000])}')"
    if key in "ab" and random.random() < 0.2:
        properties.pop(key, None)
        return f"{member}.properties('{key}').drop()"
    free_slots = list(set(range(MEMBER_COUNT + 1)) - {other["slot"] for other in state.members.values()})
    properties[key] = {"tag": f"{name}/{random.randrange(3)}", "slot": random.choice(free_slots)}.get(key, random.randrange(3))
    return f"{member}.property('{key}',{properties[key]!r})"


def propose_state(group: Group) -> tuple[State, list[str]]:
    state = copy.deepcopy(group.states[-1])
    state.version += 1
    if state.version == 1:
        statements = [f"g.addV('root').property(T.id,'{group.name}')", *(add_member(group, state, index) for index in range(3))]
        statements += [add_edge(group, state) for _ in range(group.max_edge_count * 2 // 3)]
    else:
        statements = [change_state(group, state) for _ in range(random.choice([1, 1, 2, 4]))]
    return state, statements


class GroupWorkload(Workload):
    # The maximum version and edge count of each writer's groups, and its pause. Short-lived groups make cache fills race with commits.
    WRITERS = [(4, 4, 0.01), (30, 6, 0.02), (400, 60, 0.03), (3000, 8, 0.01), (3000, 45, 0.3)]

    def __init__(self, environment: Environment) -> None:
        super().__init__(environment)
        self.numbers = itertools.count()
        self.groups: list[Group] = []
        self.current_groups = [self.create_group(index) for index in range(len(self.WRITERS))]
        self.next_groups = [self.create_group(index) for index in range(len(self.WRITERS))]
        self.attempts: list[dict[str, Any]] = []

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        writers = [(lambda index=index: self.write_group(index), writer[2]) for index, writer in enumerate(self.WRITERS)]
        return [*writers, *[(self.read_groups, 0.008)] * 6]

    def create_group(self, writer_index: int) -> Group:
        self.groups.append(group := Group(f"g{self.prefix}-{next(self.numbers)}", *self.WRITERS[writer_index][:2]))
        return group

    def write_group(self, writer_index: int) -> None:
        group = self.current_groups[writer_index]
        if group.is_closed or len(group.states) > group.max_version:
            group = self.current_groups[writer_index] = self.next_groups[writer_index]
            self.next_groups[writer_index] = self.create_group(writer_index)
        state, statements = propose_state(group)
        group.send_times.append(time.monotonic())
        group.states.append(state)
        # A refused state is sent again, so that a read which overlaps the refusal keeps its candidates. The attempt id tells them apart.
        while (response := self.send_attempt(group, state, statements)).outcome == RETRYABLE:
            if response.end_time - group.send_times[-1] > 300:
                break
        if response.outcome == OK:
            self.counts["acknowledged writes"] += 1
            with self.lock:
                group.learn_version(state.version, response.end_time)
        else:
            group.is_closed = True
            if response.outcome != UNKNOWN:
                self.report_violation("a valid write was refused", response=response)

    def send_attempt(self, group: Group, state: State, statements: list[str]) -> Response:
        state.attempt_id, previous, mode = uuid.uuid4().hex[:12], group.states[-2], random.random()
        statements = [f"{statement}.iterate()" for statement in statements]
        marker = f"g.V('{group.name}').property('version',{state.version}).property('attempt','{state.attempt_id}')"
        steps, evaluate = choose_query(group)
        if mode < 0.1:
            transaction = self.begin_transaction()
            self.check_results(transaction.send(f"g.{steps}"), evaluate(previous), "a read in g.tx() before its writes")
            transaction.send(";".join([*statements, f"{marker}.iterate()"]))
            self.check_results(transaction.send(f"g.{steps}"), evaluate(state), "a read in g.tx() after its writes")
            response = transaction.commit()
        elif mode < 0.6:
            response = self.send(";".join([*statements, f"{marker}.iterate()"]))
        else:
            script = ";".join([*statements, f"{marker}.iterate()", f"g.{steps}"])
            response = self.send(script) if mode < 0.8 else self.send_until_decided(script)
            self.check_results(response, evaluate(state), "a read after the writes of its request")
        self.attempts.append({"id": state.attempt_id, "group": group.name, "version": state.version, "outcome": response.outcome,
                              "start_time": response.start_time, "end_time": response.end_time})
        return response

    def check_results(self, response: Response, expected: list[Any], kind: str) -> None:
        if response.outcome == OK and sorted(response.data) != sorted(expected):
            self.report_violation(kind, response=response, expected=sorted(expected))

    def choose_group(self) -> Group:
        choice = random.random()
        return random.choice(self.current_groups if choice < 0.8 else self.next_groups[:2] if choice < 0.9 else self.groups)

    def read_groups(self) -> None:
        groups = [self.choose_group() for _ in range(random.choice([1, 1, 2, 3]))]
        queries = [choose_query(group) for group in groups]
        if random.random() < 0.02:
            transaction = self.begin_transaction()
            responses = [transaction.send(f"g.{steps}") for steps, _ in queries]
            transaction.roll_back()
            if all(response.outcome == OK for response in responses):
                self.check_snapshot(groups, queries, [response.data for response in responses], responses[-1])
        elif random.random() < 0.05:
            index = random.randrange(MEMBER_COUNT)
            # This write assumes that its vertex exists, instead of reading it.
            query: Query = (f"V('{groups[0].name}.{index}').property('padding','').count()", lambda state: [int(index in state.members)])
            if (response := self.send(f"g.{query[0]}")).outcome == OK:
                self.check_snapshot(groups[:1], [query], [response.data], response)
        elif len(queries) == 1:
            # A write may start at a provisional snapshot.
            write = random.choice([""] * 8 + ["g.addV('probe').iterate();", "g.V('absent').property('padding','').iterate();"])
            if (response := self.send(f"{write}g.{queries[0][0]}")).outcome == OK:
                self.check_snapshot(groups, queries, [response.data], response)
        else:
            keys = [f"q{index}" for index in range(len(queries))]
            response = self.send(f"g.inject(0).project({repr(keys)[1:-1]})" + "".join(f".by(__.{steps}.fold())" for steps, _ in queries))
            if response.outcome == OK:
                self.check_snapshot(groups, queries, [response.data[0][key] for key in keys], response)

    def check_snapshot(self, groups: list[Group], queries: list[Query], results: list[list[Any]], response: Response) -> None:
        self.counts["checked reads"] += 1
        versions: dict[str, list[int]] = {}
        for group, (steps, evaluate), result in zip(groups, queries, results):
            candidates = versions.get(group.name) or range(group.get_version_at(response.start_time), len(group.states))
            versions[group.name] = [version for version in candidates if sorted(evaluate(group.states[version])) == sorted(result)]
            if not versions[group.name]:
                matches = [state.version for state in group.states if sorted(evaluate(state)) == sorted(result)]
                self.report_violation("a read matches no allowed state", steps=steps, response=response, allowed_versions=list(candidates),
                                      matching_versions=matches[-5:], expected=sorted(evaluate(group.states[candidates[0]])))
                return
        with self.lock:
            for group in groups:
                group.learn_version(versions[group.name][0], response.end_time)
        for first, second in itertools.permutations(groups, 2):
            missed_version = versions[first.name][-1] + 1
            if missed_version < len(first.learn_times) and first.learn_times[missed_version] < second.send_times[versions[second.name][0]]:
                self.report_violation("a snapshot has a write but lacks an earlier one", response=response, versions=versions)

    def check_final_state(self) -> None:
        attempt_outcomes = {attempt["id"]: attempt["outcome"] for attempt in self.attempts}
        for group in self.groups:
            queries = [choose_query(group) for _ in range(3)]
            queries.append((f"V('{group.name}').values('attempt')", lambda state: [state.attempt_id] if state.version else []))
            for query in queries:
                response = self.send_until_decided(f"g.{query[0]}")
                self.check_snapshot([group], [query], [response.data], response)
            if any(attempt_outcomes.get(attempt_id) == RETRYABLE for attempt_id in response.data):
                self.report_violation("a refused write is stored", response=response)
        states = {f"{group.name}@{state.version}": {"members": state.members, "edges": {key: vars(edge) for key, edge in state.edges.items()}}
                  for group in self.groups for state in group.states}
        (self.environment.directory / "groups.json").write_text(json.dumps({"attempts": self.attempts, "states": states}))
