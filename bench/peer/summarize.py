"""Prints the runs that compare.sh left in a directory, and the ratio of operations per second per core."""

import json
import statistics
import sys
from pathlib import Path


def print_runs(directory, system):
    """Prints one table row per run of `system`, and returns each run's operations per second per core."""
    rates_per_core = []
    for path in sorted(directory.glob(f"{system}-run-*.json")):
        report = json.loads(path.read_text())
        p99_text = " / ".join(f"{summary['p99_ms']:.1f}" for summary in report["categories"].values())
        rates_per_core.append(report["operations_per_second_per_core"])
        print(
            f"| {path.stem} | {report['operations_per_second']:,.0f} | {report['server_cores']:.1f}"
            f" | {rates_per_core[-1]:,.0f} | {p99_text} | {report['failure_count']} | {report['wrong_answer_count']} |"
        )
    return rates_per_core


def main():
    directory = Path(sys.argv[1])
    print("| Run | Operations/s | Cores | Per core | p99 ms: write / traversal / search | Failed | Wrong |")
    print("| --- | --- | --- | --- | --- | --- | --- |")
    peer_rates = print_runs(directory, "janusgraph")
    own_rates = print_runs(directory, "stratagraph")
    print(f"\nRatio of the medians: {statistics.median(own_rates) / statistics.median(peer_rates):.1f}")
    print(f"Our worst run against JanusGraph's best: {min(own_rates) / max(peer_rates):.1f}")


if __name__ == "__main__":
    main()
