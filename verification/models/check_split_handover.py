"""The handover of key x from a source partition to one target, as TransferDriver, SplitService and SplitState perform it.

Transaction 0 reads and writes x, and writes a key of a third partition, the peer. Transaction 1 overwrites x. Each Raft group is one
log. The source's leader has a queue of proposed commands and a driver, which a failover discards. An activation and a request to
switch may arrive after that, and the cluster map takes the first of a switch and a cancellation. A front server may route by a stale
map. Each scenario has two of the three requests. There are no recovery epochs, and no second attempt.
"""
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from explorer import SAFE, UNSAFE, Outcome, Transition, Violation, explore_states, replace_item, run_checks

STEP = 4  # The distance between issued timestamps; commit timestamps lie in the gap.
FROZEN_LEASE_LENGTH = 3 * STEP  # Enough for a write to start, get its timestamp, and be followed by a read.
SOURCE, TARGET = "source", "target"
ABORTED = ("aborted", 0)
READ = "read"
TWO_WRITES, READ_AND_PREPARE, READ_AND_OVERWRITE = (0, 1), (0, READ), (1, READ)

Record = tuple[str, int]
Commit = tuple[int, int]


class State(NamedTuple):
    clock: int = 0
    # Per transaction: its start timestamp and route, and its record at x.
    attempts: tuple[tuple[int, str] | None, ...] = (None, None)
    records: tuple[Record | None, ...] = (None, None)
    peer_record: Record | None = None
    read: tuple[int, frozenset[int] | None] | None = None
    # copying, frozen, idle (after a cancellation), retired or deleted.
    source_phase: str = "copying"
    queue: tuple[tuple, ...] = ()
    lease: int = 0
    term_lease: int = 0
    source_max: int = 0
    feed: tuple[Commit, ...] = ()
    has_failed_over: bool = False
    # pinning, replaying, freezing, unfreezing, activating or ended.
    driver_step: str = "pinning"
    has_unfrozen: bool = False
    pin: int = 0
    position: int = 0
    # The lease in an activation that is sent, and whether the target has applied it.
    activation: int | None = None
    is_activated: bool = False
    is_switch_requested: bool = False
    target_commits: frozenset[Commit] = frozenset()
    target_max: int = 0
    is_past_inherited_lease: bool = False
    # splitting, switched or cancelled.
    map_state: str = "splitting"


def find_commits(state: State) -> dict[int, int]:
    """Returns the commit timestamp of each transaction whose outcome is already determined to be a commit."""
    commits = {transaction: record[1] for transaction, record in enumerate(state.records) if record and record[0] == "committed"}
    if is_prepared(state) and state.peer_record not in (None, ABORTED):
        commits[0] = max(state.records[0][1], state.peer_record[1])
    return commits


def is_prepared(state: State) -> bool:
    return state.records[0] is not None and state.records[0][0] == "prepared"


def check_state(state: State) -> State | Violation:
    commits = find_commits(state)
    if 0 in commits and state.peer_record == ABORTED:
        return Violation("transaction 0 is half applied")
    if len(commits) == 2 and state.attempts[0][0] < commits[1] < commits[0]:
        return Violation("transaction 1 commits between the read and the commit of transaction 0")
    if state.read and state.read[1] is not None:
        if state.read[1] != {transaction for transaction, timestamp in commits.items() if timestamp <= state.read[0]}:
            return Violation("the read differs from its snapshot")
    if state.map_state == "switched" and not state.target_commits.issuperset(state.feed):
        return Violation("the serving target lacks a commit")
    return state


def list_pending_votes(state: State, partition: str) -> list[int]:
    """Returns the lowest commit timestamps of the proposed and the prepared transactions."""
    votes = [state.records[0][1]] if is_prepared(state) and state.attempts[0][1] == partition else []
    return votes + [command[2] for command in state.queue if command[0] == "prepare" and partition == SOURCE]


def set_record(state: State, transaction: int, record: Record) -> State:
    state = state._replace(records=replace_item(state.records, transaction, record))
    if record[0] != "committed":
        return state
    commit = (transaction, record[1])
    if state.attempts[transaction][1] == SOURCE:
        return state._replace(feed=state.feed + (commit,), source_max=max(state.source_max, record[1]))
    return state._replace(target_commits=state.target_commits | {commit}, target_max=max(state.target_max, record[1]))


def propose_command(state: State, *command: object) -> State:
    return state._replace(queue=state.queue + (command,))


def apply_command(state: State, defect: str | None) -> State:
    command, state = state.queue[0], state._replace(queue=state.queue[1:])
    is_frozen = state.source_phase in ("frozen", "retired")
    match command:
        case ("prepare", transaction, _) if state.records[transaction]:
            return state
        case ("prepare", transaction, _) if is_frozen and defect != "prepare_after_freeze":
            return set_record(state, transaction, ABORTED)
        case ("prepare", transaction, vote):
            return set_record(state, transaction, ("committed" if transaction == 1 else "prepared", vote))
        case ("lease", timestamp):
            lease = state.lease if is_frozen and defect != "lease_extended_when_frozen" else max(state.lease, timestamp)
            applied = timestamp if defect == "leader_counts_ignored_lease" else min(timestamp, lease)
            return state._replace(lease=lease, term_lease=max(state.term_lease, applied))
        case ("freeze", timestamp) if state.source_phase == "copying":
            return state._replace(source_phase="frozen", lease=max(state.lease, timestamp), term_lease=max(state.lease, timestamp))
        case ("unfreeze",) if state.source_phase == "frozen":
            return state._replace(source_phase="copying")
        case ("cancel",):
            return state._replace(source_phase="idle")
        case ("retire",) if state.source_phase == "frozen":
            return state._replace(source_phase="retired")
    return state


def generate_prepares(state: State, transaction: int, defect: str | None) -> Iterator[Transition]:
    start, route = state.attempts[transaction]
    if state.records[transaction] or list_pending_votes(state, route) or (route == SOURCE and state.source_phase == "deleted"):
        return
    visible = state.feed if route == SOURCE else state.target_commits
    is_stale = transaction == 0 and (any(timestamp > start for _, timestamp in visible) or (route == TARGET and start < state.pin))
    if is_stale:
        yield ("the {} rejects T{}", route, transaction), set_record(state, transaction, ABORTED)
    elif route == SOURCE:
        highest = max(state.source_max, start)
        yield ("the source proposes T{} at {}", transaction, highest + 1), propose_command(
            state._replace(source_max=highest), "prepare", transaction, highest + 1)
    elif state.is_past_inherited_lease or defect == "target_gets_no_new_timestamp":
        highest = max(state.target_max, start)
        yield ("the target prepares T{} at {}", transaction, highest + 1), set_record(
            state._replace(target_max=highest), transaction, ("committed" if transaction == 1 else "prepared", highest + 1))
    else:
        clock = max(state.clock, 0 if defect == "target_ignores_lease" else state.activation) + STEP
        yield ("the target gets timestamp {}", clock), state._replace(clock=clock, target_max=clock, is_past_inherited_lease=True)


def generate_transaction_steps(state: State, defect: str | None, requests: tuple) -> Iterator[Transition]:
    for transaction in (0, 1):
        if transaction not in requests:
            continue
        if state.attempts[transaction]:
            yield from generate_prepares(state, transaction, defect)
            continue
        for route in (SOURCE, TARGET) if state.map_state == "switched" else (SOURCE,):
            # An old timestamp at the target is that of a transaction that began before the switch.
            for start in {state.clock + STEP, max(STEP, state.clock - 2 * STEP)} if route == TARGET else {state.clock + STEP}:
                yield ("T{} starts at {} and is routed to the {}", transaction, start, route), state._replace(
                    clock=max(state.clock, start), attempts=replace_item(state.attempts, transaction, (start, route)))
    if state.attempts[0]:
        yield from generate_peer_steps(state)


def generate_peer_steps(state: State) -> Iterator[Transition]:
    record, peer = state.records[0], state.peer_record
    is_deleted = state.attempts[0][1] == SOURCE and state.source_phase == "deleted"
    if peer is None:
        for vote in {state.attempts[0][0] + 1, state.clock + STEP + 1}:
            yield ("the peer prepares T0 at {}", vote), state._replace(clock=max(state.clock, vote - 1), peer_record=("prepared", vote))
        if is_prepared(state):
            yield "the peer is fenced", state._replace(peer_record=ABORTED)
        return
    if peer[0] == "prepared":
        if is_deleted or record == ABORTED:
            yield "the peer aborts T0", state._replace(peer_record=ABORTED)
        elif record:
            yield "the peer commits T0", state._replace(peer_record=("committed", max(peer[1], record[1])))
        elif not any(command[:2] == ("prepare", 0) for command in state.queue):
            yield "the peer fences T0", set_record(state, 0, ABORTED)
    if is_prepared(state) and not is_deleted:
        yield "T0 is resolved at x", set_record(state, 0, ABORTED if peer == ABORTED else ("committed", max(peer[1], record[1])))


def generate_read_steps(state: State, defect: str | None) -> Iterator[Transition]:
    if state.read is None:
        yield ("a read gets timestamp {}", state.clock + STEP), state._replace(clock=state.clock + STEP, read=(state.clock + STEP, None))
        return
    timestamp, result = state.read
    if result is not None:
        return
    if state.source_phase != "deleted":
        raised = state._replace(source_max=max(state.source_max, timestamp))
        if timestamp > state.term_lease:
            if not any(command[0] == "lease" for command in state.queue):
                yield "the source proposes a lease", propose_command(raised, "lease", timestamp + STEP)
        elif all(vote > timestamp for vote in list_pending_votes(state, SOURCE)):
            yield "the source serves the read", raised._replace(
                read=(timestamp, frozenset(transaction for transaction, commit in state.feed if commit <= timestamp)))
    if state.map_state == "switched" and all(vote > timestamp for vote in list_pending_votes(state, TARGET)):
        if timestamp >= state.pin or defect == "target_serves_below_pin":
            # The copied rows all have the timestamp of the pin.
            yield "the target serves the read", state._replace(
                target_max=max(state.target_max, timestamp),
                read=(timestamp, frozenset(
                    transaction for transaction, commit in state.target_commits if max(commit, state.pin) <= timestamp)))


def generate_driver_steps(state: State, defect: str | None) -> Iterator[Transition]:
    if state.driver_step == "pinning":
        # The pin is a read at a new timestamp, or at an earlier one if it was delayed.
        for pin in {state.clock + STEP, state.clock, max(0, state.clock - STEP)}:
            if all(vote > pin for vote in list_pending_votes(state, SOURCE)):
                yield ("the snapshot at {} is copied", pin), state._replace(
                    driver_step="replaying", pin=pin, clock=max(state.clock, pin), source_max=max(state.source_max, pin),
                    target_commits=frozenset(commit for commit in state.feed if commit[1] <= pin),
                    position=len(state.feed) if defect == "replay_starts_at_pin" else 0)
    if state.driver_step == "replaying":
        yield "the freeze is proposed", propose_command(state._replace(driver_step="freezing"), "freeze", state.clock + FROZEN_LEASE_LENGTH)
    if state.driver_step == "unfreezing" and state.source_phase == "copying":
        yield "the driver continues", state._replace(driver_step="replaying")
    if state.driver_step == "freezing":
        # An earlier replay changes nothing that a request sees.
        if state.position < len(state.feed):
            commit = state.feed[state.position]
            yield "the target replays a record", state._replace(
                position=state.position + 1, target_commits=state.target_commits | ({commit} if commit[1] > state.pin else set()))
        if ((state.source_phase == "frozen" or defect == "activation_before_freeze")
                and (not is_prepared(state) or defect == "activation_with_prepared_transaction")
                and (state.position == len(state.feed) or defect == "activation_before_feed_end")):
            lease = max([state.lease] + [timestamp for _, timestamp in state.feed])
            yield "the activation is sent", state._replace(driver_step="activating", activation=lease)
    may_unfreeze = state.driver_step == "freezing" or (state.driver_step == "activating" and defect == "unfreeze_after_activation")
    if may_unfreeze and state.source_phase == "frozen" and not state.has_unfrozen:
        step = "unfreezing" if state.driver_step == "freezing" else "activating"
        yield "the unfreeze is proposed", propose_command(state._replace(driver_step=step, has_unfrozen=True), "unfreeze")
    if state.driver_step == "activating" and state.is_activated:
        yield "the switch is requested", state._replace(driver_step="ended", is_switch_requested=True)


def generate_split_steps(state: State, defect: str | None) -> Iterator[Transition]:
    if state.queue:
        yield ("the source applies {}", state.queue[0][0]), apply_command(state, defect)
    if not state.has_failed_over and state.source_phase != "deleted":
        clock = max(state.clock, state.lease) + STEP
        yield "the source fails over", state._replace(
            has_failed_over=True, queue=(), term_lease=0, clock=clock, source_max=clock, driver_step="ended")
    if state.activation is not None and not state.is_activated:
        yield "the target applies the activation", state._replace(is_activated=True)
    if state.is_switch_requested and (state.map_state == "splitting" or (state.map_state, defect) == ("cancelled", "switch_after_cancellation")):
        yield "the map is switched", state._replace(map_state="switched")
    # Any timeout, a new leader or a decommission requests this. It matters only from the freeze on.
    if state.map_state == "splitting" and state.source_phase == "frozen":
        yield "the map deletes the target", state._replace(map_state="cancelled")
    may_cancel = state.map_state == "cancelled" or (state.has_failed_over and defect == "new_leader_resumes_without_map")
    if may_cancel and state.source_phase in ("copying", "frozen") and ("cancel",) not in state.queue:
        yield "the cancellation is proposed", propose_command(state, "cancel")
    if state.map_state == "switched" and state.source_phase == "frozen" and ("retire",) not in state.queue:
        yield "the retirement is proposed", propose_command(state, "retire")
    if state.source_phase == "retired":
        keeps_outcome = (state.records[0] and state.records[0][0] == "committed" and state.attempts[0][1] == SOURCE
                         and state.peer_record[0] == "prepared")
        if not keeps_outcome or defect == "source_deleted_with_outcomes":
            yield "the source is deleted", state._replace(source_phase="deleted", queue=())


def check_handover(requests: tuple, defect: str | None = None) -> Outcome:
    def generate_transitions(state: State) -> Iterator[Transition]:
        for steps in (generate_transaction_steps(state, defect, requests), generate_read_steps(state, defect) if READ in requests else (),
                      generate_driver_steps(state, defect), generate_split_steps(state, defect)):
            for label, successor in steps:
                yield label, check_state(successor)

    # In the second initial state, an earlier read has left a lease that reaches past the clock.
    return explore_states([State(), State(lease=2 * STEP, term_lease=2 * STEP)], generate_transitions)


REQUESTS_BY_DEFECT = {
    "prepare_after_freeze": READ_AND_OVERWRITE,
    "activation_with_prepared_transaction": READ_AND_PREPARE,
    "activation_before_freeze": READ_AND_OVERWRITE,
    "activation_before_feed_end": READ_AND_OVERWRITE,
    "replay_starts_at_pin": READ_AND_OVERWRITE,
    "lease_extended_when_frozen": READ_AND_OVERWRITE,
    "leader_counts_ignored_lease": READ_AND_OVERWRITE,
    "target_ignores_lease": READ_AND_OVERWRITE,
    "target_gets_no_new_timestamp": READ_AND_OVERWRITE,
    "target_serves_below_pin": READ_AND_OVERWRITE,
    "source_deleted_with_outcomes": TWO_WRITES,
    "unfreeze_after_activation": READ_AND_OVERWRITE,
    "switch_after_cancellation": READ_AND_OVERWRITE,
    "new_leader_resumes_without_map": READ_AND_OVERWRITE,
}

if __name__ == "__main__":
    run_checks(
        [(defect, UNSAFE, partial(check_handover, requests, defect)) for defect, requests in REQUESTS_BY_DEFECT.items()]
        + [("handover_with_read_and_overwrite", SAFE, partial(check_handover, READ_AND_OVERWRITE)),
           ("handover_with_two_writes", SAFE, partial(check_handover, TWO_WRITES)),
           ("handover_with_read_and_prepare", SAFE, partial(check_handover, READ_AND_PREPARE))])
