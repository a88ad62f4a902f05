"""Breadth-first and randomized exploration of a transition function, and the report format of all models.

A transition function yields (label, next_state) pairs. A next_state of type Violation ends the search.
States are compared by their 64-bit hash, so they must not contain negative integers (hash(-1) == hash(-2)).
"""
import random
import sys
from collections.abc import Callable, Iterator
from typing import Any

SAFE, UNSAFE = "safe", "unsafe"

# A label is a sentence, or a format string with its arguments.
Label = str | tuple
Transition = tuple[Label, Any]
TransitionFunction = Callable[[Any], Iterator[Transition]]
# The coverage of a search, and a violating trace or None.
Outcome = tuple[str, list[Label] | None]


class Violation(str):
    """The description of a violated invariant."""


def replace_item(items: tuple, index: int, item: object) -> tuple:
    return items[:index] + (item,) + items[index + 1:]


def get_common_prefix_length(left: tuple, right: tuple) -> int:
    length = 0
    for left_item, right_item in zip(left, right):
        if left_item != right_item:
            break
        length += 1
    return length


def explore_states(initial_states: list, generate_transitions: TransitionFunction) -> Outcome:
    """Returns the coverage, and a shortest violating trace or None."""
    parents = {hash(state): None for state in initial_states}
    frontier = list(initial_states)
    while frontier:
        next_frontier = []
        for state in frontier:
            state_hash = hash(state)
            for label, successor in generate_transitions(state):
                if type(successor) is Violation:
                    trace = rebuild_trace(initial_states, generate_transitions, parents, state_hash)
                    return f"{len(parents):,} states", trace + [label, successor]
                successor_hash = hash(successor)
                if successor_hash not in parents:
                    parents[successor_hash] = state_hash
                    next_frontier.append(successor)
        frontier = next_frontier
    return f"{len(parents):,} states", None


def rebuild_trace(
        initial_states: list, generate_transitions: TransitionFunction, parents: dict[int, int | None], last_hash: int
) -> list[Label]:
    hashes = [last_hash]
    while parents[hashes[-1]] is not None:
        hashes.append(parents[hashes[-1]])
    state = next(state for state in initial_states if hash(state) == hashes[-1])
    trace = []
    for expected_hash in reversed(hashes[:-1]):
        label, state = next(pair for pair in generate_transitions(state) if hash(pair[1]) == expected_hash)
        trace.append(label)
    return trace


def sample_histories(
        initial_states: list, generate_transitions: TransitionFunction, history_count: int, max_step_count: int
) -> Outcome:
    """Runs random walks. Each walk draws one weight per label format, so that rare orders of actions occur."""
    for seed in range(history_count):
        generator, weights, trace = random.Random(seed), {}, []
        state = generator.choice(initial_states)
        for _ in range(max_step_count):
            choices = [pair for pair in generate_transitions(state) if pair[1] != state]
            if not choices:
                break
            for label, successor in choices:
                if type(successor) is Violation:
                    return f"{seed + 1:,} histories", trace + [label, successor]
                if label[0] not in weights:
                    weights[label[0]] = 10 ** generator.uniform(-2, 0)
            label, state = generator.choices(choices, [weights[label[0]] for label, _ in choices])[0]
            trace.append(label)
    return f"{history_count:,} histories", None


def format_label(label: Label) -> str:
    return label if isinstance(label, str) else label[0].format(*label[1:])


def run_checks(checks: list[tuple[str, str, Callable[[], Outcome]]]) -> None:
    """Runs each (name, expected verdict, function) whose name contains the first argument. Exits with 1 on a mismatch."""
    has_mismatch = False
    for name, expected_verdict, run_check in checks:
        if len(sys.argv) > 1 and sys.argv[1] not in name:
            continue
        coverage, trace = run_check()
        verdict = UNSAFE if trace else SAFE
        has_mismatch |= verdict != expected_verdict
        print(f"{name}: {verdict}, {coverage}{'' if verdict == expected_verdict else ' UNEXPECTED'}", flush=True)
        if trace:
            print("    " + "; ".join(map(format_label, trace)), flush=True)
    sys.exit(int(has_mismatch))
