"""Compares paged range searches at late snapshots with direct reads of the same snapshot, while the values are rewritten (P2, P3)."""
import random
import time
from collections.abc import Callable
from typing import Any

from clients import OK, Response
from workload import Workload

# `cold` is searched too seldom to be read into an index node's heap.
INDEXES = [{"label": "ranked", "property": key, "type": "long"} for key in ("hot", "cold")]
VERTEX_COUNT, VALUE_COUNT, BATCH_SIZE = 1500, 3000, 50
DIRECT_READ = "V('ranking').out('ranks').local(union(id(),values('KEY')).fold())"

# The steps after `g.`, and their result on the values by vertex id.
Search = tuple[str, Callable[[dict[str, int]], list[Any]]]


def choose_search() -> Search:
    low, high = sorted(random.sample(range(VALUE_COUNT), 2))
    members, limit = random.sample(range(VALUE_COUNT), 200), random.choice([1, 5, 40, 700])
    direction = random.choice(["asc", "desc"])
    predicate, test = random.choice([(f"gte({low})", lambda value: value >= low), (f"between({low},{high})", lambda value: low <= value < high),
                                     (f"within({members})", set(members).__contains__)])
    start = f"V().has('ranked','KEY',{predicate})"
    return random.choice([
        (f"{start}.id().order()", lambda values: sorted(key for key, value in values.items() if test(value))),
        (f"{start}.order().by('KEY',{direction}).limit({limit}).values('KEY')",
         lambda values: sorted(filter(test, values.values()), reverse=direction == "desc")[:limit])])


class RangeWorkload(Workload):
    def load_data(self) -> None:
        self.send_until_decided("g.addV('ranking').property(T.id,'ranking').as('r').addE('loop').to('r').iterate()")
        for start in range(0, VERTEX_COUNT, BATCH_SIZE):
            self.send_until_decided("g.V('ranking').as('r')" + "".join(
                f".addV('ranked').property(T.id,'ranked{index}').property('hot',{index}).property('cold',{index}).addE('ranks').from('r')"
                for index in range(start, start + BATCH_SIZE)) + ".iterate()")

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [*[(self.rewrite_values, 0.03)] * 3, *[(lambda: self.search_late("hot"), 0.1)] * 3, (lambda: self.search_late("cold"), 1.5),
                (self.search_in_transaction, 0.2)]

    def rewrite_values(self) -> None:
        self.counts["rewritten vertices"] += BATCH_SIZE * (self.send("g" + "".join(
            f".V('ranked{index}').property('hot',{random.randrange(VALUE_COUNT)}).property('cold',{random.randrange(VALUE_COUNT)})"
            for index in random.sample(range(VERTEX_COUNT), BATCH_SIZE)) + ".iterate()").outcome == OK)

    def search_late(self, key: str) -> None:
        steps, evaluate = choose_search()
        # The hops delay the search.
        response = self.send((f"g.V('ranking').repeat(out('loop')).times({random.choice([1, 30, 200])}).project('found','stored')"
                              f".by(__.{steps}.fold()).by(__.{DIRECT_READ}.fold())").replace("KEY", key))
        if response.outcome == OK:
            self.compare_results(response, response.data[0]["found"], evaluate(dict(response.data[0]["stored"])))

    def search_in_transaction(self) -> None:
        transaction, (steps, evaluate) = self.begin_transaction(), choose_search()
        stored = transaction.send(f"g.{DIRECT_READ}".replace("KEY", "hot"))
        time.sleep(random.choice([0, 0.1, 1]))
        response = transaction.send(f"g.{steps}".replace("KEY", "hot"))
        transaction.roll_back()
        if response.outcome == OK:
            self.counts["compared searches in g.tx()"] += 1
            self.compare_results(response, response.data, evaluate(dict(stored.data)))

    def compare_results(self, response: Response, found: list[Any], expected: list[Any]) -> None:
        self.counts["compared searches"] += 1
        if found != expected:
            self.report_violation("a range search differs from the direct reads", script=response.script[:300],
                                  difference=list(set(found) ^ set(expected))[:20], counts=[len(found), len(expected)])
