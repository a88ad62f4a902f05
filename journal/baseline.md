# Baseline

The tag `baseline` is commit 677d3bc: every traversal runs on TinkerPop's steps.

One run at 0742755, four commits earlier, on a busy 32-core host with 2 front, 3 storage and 2 index nodes: 2 million
edges loaded in 14.7 s; 2,000 operations/s on 7.31 cores, or 273 per core; p99 56, 54 and 41 ms for writes, traversals
and searches, outside the limits; no wrong answer; `index verify` clean. A quiet measurement is still to be made.
