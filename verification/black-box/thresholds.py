"""Compares tests that replicated filters serve with the rows of the same snapshot, while vertices begin to pass in many ways (P6)."""
import random
import time
from collections.abc import Callable

from clients import OK, Response
from workload import Workload

RACK_COUNT, RACK_SIZE = 60, 200
# By key, the predicates of the readers, and values that pass at least one of them.
TESTS = {
    "heat": (["gte(0.9d)", "gt(0.9d)", "gte(0.95d)"], ["0.9d", "0.97d", "0.96f", "1", "2L", "3b", "Infinity"]),
    "level": (["lte(-5L)", "lt(-7L)"], ["-5L", "-8", "-9.5d", "-6s", "-5.0f"]),
    "tag": (["eq('hot')"], ["'hot'"]),
}
FAILING_VALUES = ["0.1d", "0", "'cold'", "NaN", "true"]


def choose_rack() -> int:
    """Readers and writers share two racks, which change every second."""
    return (int(time.monotonic()) + random.randrange(2)) % RACK_COUNT


def choose_write(rack: int) -> str:
    key, sensor_id = random.choice(list(TESTS)), f"'sensor{rack}.{random.randrange(RACK_SIZE)}'"
    value, sensors = random.choice(TESTS[key][1]), f"V('rack{rack}').out('mounts')"
    return random.choice([
        f"g.V({sensor_id}).property('{key}',{value})",
        f"g.V({sensor_id}).property(list,'{key}',{random.choice(FAILING_VALUES)}).property(list,'{key}',{value})",
        f"g.V({sensor_id}).property(set,'{key}',{value},'source','probe')",
        f"g.V({sensor_id}).property('{key}',{value}).property('{key}',{random.choice(FAILING_VALUES)})",
        f"g.V({sensor_id}).property('{key}',{value}).property('padding','{'x' * random.choice([3_000, 40_000])}')",
        f"g.mergeV([(T.id):{sensor_id}]).option(Merge.onMatch,['{key}':Cardinality.single({value})])",
        f"g.V({sensor_id}).drop().iterate();g.addV('sensor').property(T.id,{sensor_id}).property('{key}',{value}).addE('mounts').from(V('rack{rack}'))",
        f"g.V({sensor_id}).property('{key}',{value}).iterate();g.{sensors}.property('checked',{random.randrange(100)})",
        f"g.{sensors}.has('{key}').limit(3).properties('{key}','padding').drop()",
    ]) + ".iterate()"


def format_comparison(rack: int) -> str:
    """The second branch tests values behind a barrier, where no filter applies."""
    key = random.choice(list(TESTS))
    predicate, racks = random.choice(TESTS[key][0]), ",".join(f"'rack{(rack + offset) % RACK_COUNT}'" for offset in (-1, 0, 1))
    return (f"g.V({racks}).out('mounts').has('{key}',{predicate}).id().fold().project('filtered','direct').by(order(local))"
            f".by(__.V({racks}).out('mounts').as('v').values('{key}').project('id','value').by(select('v').id()).by().fold().unfold()"
            f".where(select('value').is({predicate})).select('id').dedup().order().fold())")


class ThresholdWorkload(Workload):
    def load_data(self) -> None:
        for rack in range(RACK_COUNT):
            self.send_until_decided(f"g.addV('rack').property(T.id,'rack{rack}').as('r')" + "".join(
                f".addV('sensor').property(T.id,'sensor{rack}.{index}').addE('mounts').from('r')" for index in range(RACK_SIZE)) + ".iterate()")

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [*[(self.write_sensor, 0.15)] * 2, *[(self.read_sensors, 0.02)] * 3, (self.read_in_transaction, 0.2),
                *[(self.raise_alarm, 0)] * 3]

    def check_comparison(self, script: str, send: Callable[[str], Response]) -> None:
        response = send(script)
        if response.outcome == OK:
            self.counts["compared tests"] += 1
            self.counts["compared matches"] += len(response.data[0]["direct"])
            if response.data[0]["filtered"] != response.data[0]["direct"]:
                self.report_violation("a filtered read differs from the rows", data=response.data, script=script[-900:])

    def write_sensor(self) -> None:
        rack = choose_rack()
        if random.random() < 0.7:
            self.send(choose_write(rack))
        else:
            self.check_comparison(f"{choose_write(rack)};{format_comparison(rack)}", self.send)

    def read_sensors(self) -> None:
        self.check_comparison(format_comparison(choose_rack()), self.send)

    def read_in_transaction(self) -> None:
        """Reads at an older snapshot, and beside its own write."""
        rack, transaction = choose_rack(), self.begin_transaction()
        self.check_comparison(format_comparison(rack), transaction.send)
        transaction.send(choose_write(rack))
        time.sleep(random.uniform(0, 0.5))
        self.check_comparison(format_comparison(rack), transaction.send)
        random.choice([transaction.commit, transaction.roll_back])()

    def raise_alarm(self) -> None:
        """Write skew: a sensor gets an alarm only if none in its rack has one, so the vertices that a filter rejects must be validated."""
        rack = int(time.monotonic() * 3) % RACK_COUNT
        alarms = f"V('rack{rack}').out('mounts').has('alarm',true)"
        # The threads race at the start of each third of a second.
        response = self.send(f"g.V('sensor{rack}.{random.randrange(RACK_SIZE)}').not(__.{alarms}).property('alarm',true).count()")
        self.counts["raised alarms"] += response.outcome == OK and response.data == [1]
        earlier_rack = (rack - 3) % RACK_COUNT
        response = self.send(f"g.V('rack{earlier_rack}').out('mounts').has('alarm',true).sideEffect(properties('alarm').drop()).id()")
        if response.outcome == OK and len(response.data) > 1:
            self.report_violation("a rack has several alarms", response=response)
        time.sleep(-time.monotonic() % (1 / 3))
