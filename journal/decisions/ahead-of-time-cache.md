# An ahead-of-time cache from the node's own traffic

## Problem

After a complete [warm-up](warm-up.md#retries-after-a-complete-warm-up), a node's first clients take branches that the sample requests never took, and the JVM compiles those methods again. A cache that was
[trained on the warm-up](warm-up.md#the-ahead-of-time-cache) saved a fifth of a start's CPU time, but has the same gaps in its profiles. I had concluded from it that the cache cannot help under traffic. That was wrong: the training was the cause.

## Experiment

A front server with one lane recorded its warm-up and 12 s of the benchmark at 4,000/s, and wrote a cache of 87 MB at its stop. It was then restarted with and without that cache, alternately, and got the same traffic.
The cores were shared with other work, so only the CPU times are reliable.

| | Without | With |
| --- | --- | --- |
| Until it is ready, s | 24.0; 28.2; 30.7 | 26.0; 24.3; 26.4 |
| CPU seconds until then | 42.7; 45.3; 48.0 | 34.9; 33.3; 38.4 |
| CPU seconds in the first 12 s of traffic | 6.4; 7.1; 7.1 | 4.3; 4.0; 5.0 |
| Of those, in the compilers | 2.3; 2.3; 2.2 | 0.7; 0.5; 0.3 |

The recording run itself took 48.9 and 6.0 CPU seconds, so recording has no visible cost. Its stop took about 10 s; that of three nodes without a warm-up took 6 s instead of 1.6.
The start is hardly shorter, because the warm-up still runs its 80,000 requests. Storage and index nodes write and load their caches, but **their gain, and the effect on the latency of a restart at peak traffic, were not measured.**

## Options

| Option | Verdict |
| --- | --- |
| A cache in the archive | Rejected: it fits only one JDK, and the build has no application's traffic |
| A training command that runs the warm-up | Rejected: see the problem |
| `jcmd AOT.end_recording` in the running node | Not tried. It would write the recording while the node serves, and needs JDK 25.0.3 here |
| Two JVM options in the manual | Rejected: the JVM ignores a cache after an upgrade, and nothing would replace it |
| The node records until its first stop, and uses the cache from then on | Chosen, with `STRATAGRAPH_AOT_DIRECTORY` |

It is off by default. The first stop after each upgrade takes longer and runs a second JVM, and the rolling restart of an upgrade gains nothing.

A process that exited at a wrong option also wrote a cache, of 25 MB. A cache now counts only if its node had started.
