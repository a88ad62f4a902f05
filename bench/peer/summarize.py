"""Prints the runs that compare.sh left in a directory, and the ratio of operations per second per core."""

import json
import statistics
import sys
from pathlib import Path

WARM_UP_STEP_COUNT = 2


def print_run(name, path):
    """Prints the report at `path` as a table row, and returns the report."""
    report = json.loads(path.read_text())
    p99_text = " / ".join(f"{summary['p99_ms']:,.1f}" for summary in report["categories"].values())
    print(
        f"| {name} | {report['offered_rate']:,} | {report['operations_per_second']:,.0f} | {report['server_cores']:.2f}"
        f" | {report['operations_per_second_per_core']:,.1f} | {p99_text} | {report['failure_count']:,}"
        f" | {report['wrong_answer_count']:,} |"
    )
    return report


def main():
    directory = Path(sys.argv[1])
    print("| Run | Offered/s | Completed/s | Cores | Per core | p99 ms: write / traversal / search | Failed | Wrong |")
    print("| --- | --- | --- | --- | --- | --- | --- | --- |")
    peer_peaks = {}
    for path in sorted(directory.glob("janusgraph-run-*.json")):
        round_name = path.stem.partition("-step-")[0]
        rate_per_core = print_run(path.stem, path)["operations_per_second_per_core"]
        peer_peaks[round_name] = max(rate_per_core, peer_peaks.get(round_name, 0))
    own_reports = [
        print_run(run_directory.name, path)
        for run_directory in sorted(directory.glob("stratagraph-run-*"))
        for path in sorted(run_directory.glob("step-*.json"))[WARM_UP_STEP_COUNT:]
    ]
    peer_rates = list(peer_peaks.values())
    own_rates = [report["operations_per_second_per_core"] for report in own_reports if report["within_limits"]]
    print(f"\nStratagraph was within the limits in {len(own_rates)} of {len(own_reports)} steps. Only those count.")
    if own_rates:
        print(f"Ratio of the medians: {statistics.median(own_rates) / statistics.median(peer_rates):.1f}")
        print(f"Our worst against JanusGraph's best: {min(own_rates) / max(peer_rates):.1f}")


if __name__ == "__main__":
    main()
