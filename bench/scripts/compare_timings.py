"""Compares the reports of shapes-and-features.sh for two builds. Usage: compare_timings.py OLD_DIRECTORY NEW_DIRECTORY."""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

MAX_RATIO = 1.2
LISTED_CASE_COUNT = 14


def read_timings(directory):
    """Returns the milliseconds of each run by case. A failed request counts as infinitely slow."""
    timings = defaultdict(list)
    for path in sorted(Path(directory).glob("*.json")):
        report = json.loads(path.read_text())
        for row in report.get("features", []):
            for size, millis in zip(report["sizes"], row["millis"]):
                timings[f"{row['feature']}, {size}"].append(millis or float("inf"))
        for row in report.get("shapes", []):
            for column, millis in row.items():
                if column.endswith("_millis"):
                    timings[f"{row['shape']}, {column.removesuffix('_millis')}"].append(millis)
    return timings


def format_runs(runs):
    return " ".join(f"{millis:.3g}" if millis < 100 else f"{millis:.0f}" for millis in runs)


if __name__ == "__main__":
    old, new = read_timings(sys.argv[1]), read_timings(sys.argv[2])
    ratios = {case: statistics.median(new[case]) / statistics.median(old[case]) for case in old if case in new}
    if not ratios:
        sys.exit(f"Found no case that has a report in both {sys.argv[1]} and {sys.argv[2]}")
    print("The largest ratios of medians, and each run's milliseconds (old | new):")
    for case in sorted(ratios, key=ratios.get, reverse=True)[:LISTED_CASE_COUNT]:
        print(f"{ratios[case]:.2f} {case}: {format_runs(old[case])} | {format_runs(new[case])}")
    slow_count = sum(ratio > MAX_RATIO for ratio in ratios.values())
    mean_ratio = statistics.geometric_mean(ratios.values())
    print(f"{slow_count} of {len(ratios)} cases exceed {MAX_RATIO}; the geometric mean is {mean_ratio:.2f}")
