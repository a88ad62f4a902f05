"""Reads the output of `changes tail`, and prints percentiles of the time from each line's commit_time to its arrival."""

import re
import statistics
import sys
import time
from datetime import datetime

COMMIT_TIME = re.compile(rb'"commit_time":"([^"]+)Z"')
SAMPLE_INTERVAL = 16

if __name__ == "__main__":
    line_count = 0
    delays_ms: list[float] = []
    for line in sys.stdin.buffer:
        line_count += 1
        if line_count % SAMPLE_INTERVAL == 0 and (match := COMMIT_TIME.search(line)):
            delays_ms.append(1000 * (time.time() - datetime.fromisoformat(match[1].decode() + "+00:00").timestamp()))
    percentiles = statistics.quantiles(delays_ms, n=100)
    print(f"delay: transactions={line_count} p50_ms={percentiles[49]:.0f} p99_ms={percentiles[98]:.0f} max_ms={max(delays_ms):.0f}")
