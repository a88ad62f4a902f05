"""Raft with incarnations, resumed processes, two processes under one node name, and vote waivers.

Only node A has unsynced state or loses data, so every committed entry must survive. Vote requests, grants and
acknowledgements are delayed arbitrarily. A pre-vote only collects incarnation ids. The configuration is fixed.
It assumes that a resumed process has everything that it synced.
"""
from collections import namedtuple
from collections.abc import Iterator
from functools import partial
from itertools import combinations, product

from explorer import (SAFE, UNSAFE, Outcome, Transition, Violation, explore_states, format_label, get_common_prefix_length,
                      replace_item, run_checks, sample_histories)

FOLLOWER, CANDIDATE, LEADER = range(3)
# incarnations holds the (node, incarnation) pairs that a rejoin entry or the first entry of a unanimous election lists.
Entry = namedtuple("Entry", "term kind incarnations")
# activation_index is 0 while recovering. durable is the synced (term, vote, log). required holds the voters of a
# candidate's unanimous election, and for a leader those of them that have not stored its first entry.
Process = namedtuple("Process", "node incarnation activation_index term vote log durable role required matches commit_index")
State = namedtuple("State", "processes requests grants committed leader_terms faults write_count waiver saved last_incarnation")
Bounds = namedtuple("Bounds", "voter_count max_term max_log_length write_count faults")


def get_name(process: Process) -> str:
    return f"{'ABCDE'[process.node]}{process.incarnation}"


def sync_process(process: Process) -> Process:
    return process._replace(durable=(process.term, process.vote, process.log))


def create_follower(node: int, incarnation: int, activation_index: int, durable: tuple) -> Process:
    return Process(node, incarnation, activation_index, *durable, durable, FOLLOWER, (), frozenset(), 0)


def get_last_position(log: tuple[Entry, ...]) -> tuple[int, int]:
    return (log[-1].term if log else 0, len(log))


def is_superseded(log: tuple[Entry, ...], node: int, incarnation: int, activation_index: int) -> bool:
    return any(listed_node == node and listed != incarnation
               for entry in log[activation_index:] for listed_node, listed in entry.incarnations)


class Model:
    def __init__(self, bounds: Bounds, defect: str | None) -> None:
        self.bounds, self.defect, self.majority = bounds, defect, bounds.voter_count // 2 + 1

    def create_initial_states(self) -> list[State]:
        nodes = range(self.bounds.voter_count)
        log = (Entry(1, "first", tuple((node, 1) for node in nodes)),)
        followers = tuple(create_follower(node, 1, 1, (1, None, log)) for node in nodes)
        return [State(replace_item(followers, leader, followers[leader]._replace(role=LEADER, commit_index=1)), frozenset(),
                      frozenset(), ((log[0], 1),), frozenset([1]), self.bounds.faults, self.bounds.write_count, None, None, 1)
                for leader in (1, 0)]

    def counts_as_active(self, log: tuple[Entry, ...], node: int, incarnation: int, activation_index: int) -> bool:
        if self.defect == "only_last_listed_id_is_compared":
            listed = dict(pair for entry in log for pair in entry.incarnations)
            return activation_index > 0 and listed.get(node) == incarnation
        return activation_index > 0 and (self.defect == "superseded_incarnation_counts"
                                         or not is_superseded(log, node, incarnation, activation_index))

    def update_process(self, state: State, index: int, process: Process, **changes: object) -> State:
        """Replaces one process, and discards the vote messages that no process can use any more."""
        state = state._replace(processes=replace_item(state.processes, index, process), **changes)
        if not state.requests and not state.grants:
            return state

        def is_usable(message: tuple) -> bool:
            return any((other.node, other.incarnation) == message[1]
                       and (other.durable[0] < message[0] or (other.role == CANDIDATE and other.term == message[0]))
                       for other in state.processes)
        return state._replace(requests=frozenset(filter(is_usable, state.requests)),
                              grants=frozenset(filter(is_usable, state.grants)))

    def generate_transitions(self, state: State) -> Iterator[Transition]:
        for index, process in enumerate(state.processes):
            if process.durable != (process.term, process.vote, process.log):
                yield ("{} syncs", get_name(process)), self.update_process(state, index, sync_process(process))
            if process.role == LEADER:
                yield from self.generate_leader_steps(state, index, process)
            yield from self.generate_election_steps(state, index, process)
        for fault in sorted(set(state.faults)):
            position = state.faults.index(fault)
            yield from self.generate_faults(state._replace(faults=state.faults[:position] + state.faults[position + 1:]), fault)

    def generate_required_sets(self, state: State, process: Process) -> Iterator[tuple]:
        """Yields () for a majority vote, and the required incarnations of each possible unanimous vote."""
        if process.activation_index:
            yield ()
        if all(other.activation_index for other in state.processes) and len(state.processes) == self.bounds.voter_count:
            return
        choices = [[(other.node, other.incarnation) for other in state.processes
                    if other.node == node and (node != process.node or other is process)]
                   for node in range(self.bounds.voter_count)]
        for required in product(*choices):
            yield required
            if state.waiver and process.node in dict(state.waiver):
                remaining = tuple(pair for pair in required if pair[0] in dict(state.waiver))
                if remaining == state.waiver or self.defect == "waiver_outlives_incarnations":
                    yield remaining

    def generate_election_steps(self, state: State, index: int, process: Process) -> Iterator[Transition]:
        identity, name = (process.node, process.incarnation), get_name(process)
        if process.term < self.bounds.max_term:
            for required in self.generate_required_sets(state, process):
                candidate = process._replace(term=process.term + 1, vote=identity, role=CANDIDATE, required=required,
                                             matches=frozenset(), commit_index=0)
                if process.node != 0 or self.defect != "vote_request_before_sync":
                    candidate = sync_process(candidate)
                request = (candidate.term, identity, get_last_position(process.log), required)
                yield (("{} requests votes in term {} from {}", name, candidate.term, len(required) or "a majority"),
                       self.update_process(state, index, candidate, requests=state.requests | {request}))
        for term, candidate, position, required in state.requests:
            if (candidate[0] != process.node and (not required or identity in required)
                    and (term > process.term or (term == process.term and process.vote is None))
                    and position >= get_last_position(process.log)):
                voter = create_follower(*identity, process.activation_index, (term, candidate, process.log))
                grant = (term, candidate, identity, process.activation_index)
                yield (("{} votes for {} in term {}", name, "ABCDE"[candidate[0]], term),
                       self.update_process(state, index, voter, grants=state.grants | {grant}))
        if process.role != CANDIDATE:
            return
        grants = [grant[2:] for grant in state.grants if grant[:2] == (process.term, identity)]
        grants.append((identity, process.activation_index))
        if process.required:
            has_won = set(process.required) <= {voter for voter, _ in grants}
        else:
            has_won = len({voter[0] for voter, activation_index in grants
                           if self.counts_as_active(process.log, *voter, activation_index)}) >= self.majority
        if not has_won:
            return
        label = ("{} leads term {}", name, process.term)
        expected = tuple(entry for entry, commit_term in state.committed if commit_term <= process.term)
        if process.term in state.leader_terms:
            yield label, Violation("the term has two leaders")
        elif process.log[:len(expected)] != expected:
            yield label, Violation("the leader lacks a committed entry")
        else:
            log = process.log + (Entry(process.term, "first", process.required),)
            awaited = tuple(voter for voter in process.required if voter != identity and self.defect != "elector_is_active_at_once")
            leader = sync_process(process._replace(role=LEADER, log=log, required=awaited,
                                                   activation_index=process.activation_index or (0 if awaited else len(log))))
            yield label, self.update_process(state, index, leader, leader_terms=state.leader_terms | {process.term})

    def generate_leader_steps(self, state: State, index: int, leader: Process) -> Iterator[Transition]:
        name, has_room = get_name(leader), len(leader.log) < self.bounds.max_log_length

        def append_entry(entry: Entry) -> Process:
            extended = leader._replace(log=leader.log + (entry,))
            return extended if leader.node == 0 and "resume" in state.faults else sync_process(extended)
        if state.write_count and has_room:
            yield ("{} appends a write", name), self.update_process(
                state, index, append_entry(Entry(leader.term, state.write_count, ())), write_count=state.write_count - 1)
        for follower_index, follower in enumerate(state.processes):
            if follower.node == leader.node or follower.term > leader.term:
                continue
            identity = (follower.node, follower.incarnation)
            listed_index = max((position for position, entry in enumerate(leader.log, 1)
                                if entry.term == leader.term and identity in entry.incarnations), default=0)
            if not follower.activation_index and not listed_index and has_room:
                yield (("{} appends a rejoin entry for {}", name, get_name(follower)),
                       self.update_process(state, index, append_entry(Entry(leader.term, "rejoin", (identity,)))))
            common_length = get_common_prefix_length(leader.log, follower.log)
            for length in range(min(common_length + 1, len(leader.log)), len(leader.log) + 1):
                yield from self.generate_appends(state, index, follower_index, length, common_length, listed_index)
        own_match = (leader.node, leader.incarnation, leader.activation_index, len(leader.durable[2]))
        for length in range(leader.commit_index + 1, len(leader.log) + 1):
            nodes = {match[0] for match in leader.matches | {own_match}
                     if match[3] >= length and self.counts_as_active(leader.log, *match[:3])}
            if leader.log[length - 1].term == leader.term and len(nodes) >= self.majority:
                label = ("{} commits index {}", name, length)
                if any(entry != other for (entry, _), other in zip(state.committed, leader.log[:length])):
                    yield label, Violation("two entries are committed at one index")
                committed = state.committed + tuple((entry, leader.term) for entry in leader.log[len(state.committed):length])
                matches = frozenset(match for match in leader.matches if match[3] > length)
                yield label, self.update_process(state, index, leader._replace(commit_index=length, matches=matches),
                                                 committed=committed)

    def generate_appends(
            self, state: State, leader_index: int, index: int, length: int, common_length: int, listed_index: int
    ) -> Iterator[Transition]:
        leader, process = state.processes[leader_index], state.processes[index]
        log = leader.log[:length] if length > common_length else process.log
        names = (get_name(process), length, get_name(leader))
        if min(length, len(process.log)) > common_length and process.log[common_length].term == log[common_length].term:
            yield ("{} receives index {} from {}", *names), Violation("two entries have the same term and index")
        follower = create_follower(process.node, process.incarnation, process.activation_index,
                                   (leader.term, process.vote if process.term == leader.term else None, log))
        if process.activation_index and not self.counts_as_active(log, *process[:3]):
            follower = follower._replace(activation_index=0)
        if process.node == 0 and "resume" in state.faults:
            yield (("{} buffers index {} from {}", *names),
                   self.update_process(state, index, follower._replace(durable=process.durable)))
        if process[:2] in leader.required and listed_index <= length:
            awaited = tuple(voter for voter in leader.required if voter != process[:2])
            leader = leader._replace(required=awaited, activation_index=leader.activation_index or (0 if awaited else listed_index))
            state = state._replace(processes=replace_item(state.processes, leader_index, leader))
        if (not follower.activation_index and 0 < listed_index <= length
                and (listed_index <= leader.commit_index or (leader.log[listed_index - 1].kind == "first" and not leader.required))
                and self.counts_as_active(log, process.node, process.incarnation, listed_index)):
            follower = follower._replace(activation_index=listed_index)
        if follower.activation_index and length > leader.commit_index and log[length - 1].term == leader.term:
            matches = {match for match in leader.matches if match[:3] != follower[:3]} | {(*follower[:3], length)}
            state = state._replace(processes=replace_item(state.processes, leader_index, leader._replace(matches=frozenset(matches))))
        yield ("{} stores index {} from {}", *names), self.update_process(state, index, follower)

    def generate_faults(self, state: State, fault: str) -> Iterator[Transition]:
        process, incarnation = state.processes[0], state.last_incarnation + 1
        if fault == "resume":
            activation_index = process.activation_index
            if self.defect == "record_lacks_active_status":
                activation_index = activation_index or self.bounds.max_log_length
            resumed = create_follower(0, process.incarnation, activation_index, process.durable)
            if self.defect == "leadership_is_resumed" and process.role == LEADER:
                resumed = resumed._replace(role=LEADER)
            yield ("{} is killed and resumes", get_name(process)), self.update_process(state, 0, resumed)
        elif fault == "erase":
            yield (("A restarts with an empty disk as A{}", incarnation),
                   self.update_process(state, 0, create_follower(0, incarnation, 0, (0, None, ())), last_incarnation=incarnation))
        elif fault == "reboot":
            for index, other in enumerate(state.processes):
                rebooted = create_follower(other.node, incarnation, 0, other.durable)
                yield (("{} reboots as {}", get_name(other), get_name(rebooted)),
                       self.update_process(state, index, rebooted, last_incarnation=incarnation))
        elif fault == "second_process":
            for description, durable in (("an empty disk", (0, None, ())), ("a copy of the disk", process.durable)):
                yield (("A{} starts on another host with {}", incarnation, description), state._replace(
                    processes=state.processes + (create_follower(0, incarnation, 0, durable),), last_incarnation=incarnation))
        elif fault == "save_memory":
            yield ("the record and disk of A are saved",), state._replace(saved=create_follower(*process[:3], process.durable))
        elif fault == "restore_memory" and state.saved:
            yield ("the record and disk of A are restored",), self.update_process(state, 0, state.saved)
        elif fault == "waive":
            has_lost_data = "erase" in self.bounds.faults and "erase" not in state.faults and not process.activation_index
            for remaining in combinations(state.processes, 1 if self.defect == "waiver_leaves_minority" else self.majority):
                if not (has_lost_data and process in remaining) or self.defect == "waiver_with_lost_disk":
                    yield (("all votes but those of {} are waived", " and ".join(map(get_name, remaining))),
                           state._replace(waiver=tuple((other.node, other.incarnation) for other in remaining)))


def create_rejoined_state(model: Model) -> State:
    """Returns the state in which a second process of node A has rejoined, while the first process is paused."""
    state = model.create_initial_states()[0]
    stores = [f"{node}1 stores index 2 from B1" for node in "CD"[:model.majority - 1]]
    for expected_label in ["A2 starts on another host with an empty disk", "B1 appends a rejoin entry for A2", *stores,
                           "B1 commits index 2", "A2 stores index 2 from B1"]:
        state = next(successor for label, successor in model.generate_transitions(state) if format_label(label) == expected_label)
    return state


def explore_model(bounds: Bounds, defect: str | None = None) -> Outcome:
    model = Model(bounds, defect)
    return explore_states(model.create_initial_states(), model.generate_transitions)


def explore_after_rejoin(bounds: Bounds, defect: str | None = None) -> Outcome:
    model = Model(bounds, defect)
    return explore_states([create_rejoined_state(model)], model.generate_transitions)


def sample_after_rejoin(bounds: Bounds, defect: str | None = None) -> Outcome:
    model = Model(bounds, defect)
    return sample_histories([create_rejoined_state(model)], model.generate_transitions, 50_000, 40)


RESUME = Bounds(3, 2, 4, 2, ("erase", "resume", "resume"))
RESUME_THREE_TERMS = Bounds(3, 3, 4, 2, ("resume", "resume"))
SECOND_PROCESS = Bounds(3, 2, 3, 1, ("resume", "second_process"))
SECOND_PROCESS_THREE_TERMS = Bounds(3, 3, 2, 0, ("second_process",))
WAIVER = Bounds(3, 2, 3, 1, ("erase", "reboot", "waive"))
FIVE_VOTERS = Bounds(5, 3, 5, 1, ("reboot", "resume", "second_process"))

if __name__ == "__main__":
    run_checks([(f"defect {defect}", UNSAFE, partial(explore, bounds, defect)) for explore, bounds, defect in [
        (explore_model, RESUME, "vote_request_before_sync"),
        (explore_model, RESUME, "record_lacks_active_status"),
        (explore_model, RESUME, "leadership_is_resumed"),
        (explore_after_rejoin, SECOND_PROCESS, "superseded_incarnation_counts"),
        (sample_after_rejoin, FIVE_VOTERS, "superseded_incarnation_counts"),
        (explore_after_rejoin, SECOND_PROCESS_THREE_TERMS, "only_last_listed_id_is_compared"),
        (explore_after_rejoin, SECOND_PROCESS_THREE_TERMS, "elector_is_active_at_once"),
        (explore_model, WAIVER, "waiver_outlives_incarnations"),
        (explore_model, WAIVER, "waiver_leaves_minority"),
        (explore_model, WAIVER, "waiver_with_lost_disk"),
        (explore_model, Bounds(3, 2, 3, 1, ("restore_memory", "save_memory")), "memory_snapshot_is_restored"),
    ]] + [
        ("rules, resume with two terms", SAFE, partial(explore_model, RESUME)),
        ("rules, resume with three terms", SAFE, partial(explore_model, RESUME_THREE_TERMS)),
        ("rules, second process with two terms", SAFE, partial(explore_model, SECOND_PROCESS)),
        ("rules, second process with five voters", SAFE, partial(sample_after_rejoin, FIVE_VOTERS)),
        ("rules, second process with three terms", SAFE, partial(explore_model, SECOND_PROCESS_THREE_TERMS)),
        ("rules, waiver", SAFE, partial(explore_model, WAIVER)),
    ])
