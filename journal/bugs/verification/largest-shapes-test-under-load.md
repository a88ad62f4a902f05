# LargestShapesTest failed on an oversubscribed host

**Found by** CI, which refused `83950921` for it. The same commit had passed twice on a faster host.

**How it showed.** After the restart, the read of a 15 MB edge got `RETRYABLE: Partition=1 is unavailable: none of its replicas serves reads`.

**Cause.** The test's cluster has one replica. With all three nodes and two busy processes on one core, the read failed in 2 of 3 cold starts.
The front server's log showed the storage loop silent for 0.9 to 2.6 s, and the safepoint log no pause at those times. A profile of the loop showed
four copies of the edge into new memory, and no other work for that read. A replica that is silent for 0.35 s counts as unreachable, and its reads wait for
1.2 s more, so the refusal is the documented one. `bin/test` ran ten classes at once, each with 3 to 17 JVMs that sized their compiler and
collector threads for most of 32 cores; the load average reached 177.

**Fix.** The test keeps its inputs, limits and assertions, and resends nothing. It and six other classes are tagged `large`, and run after the others, four at a time on 32
cores. The nodes of the other classes start without the optimizing compiler, as clusters with more nodes than cores always did. For `BackupTest` and `IndexCommandsTest`
that took the CPU time from 284 s to 157 s, Maven included.

**Failed attempt.** The two Gherkin classes first ran without that compiler too. Their longest scenario then took 12 s instead of 6 s, and timed out at a load average of 200.
In that run, which shared the host with seven other workloads, three more classes got the same refusal, and two examples missed their 120 s.

**Not done.** The front server cancels a read whose replica falls silent even if there is no other replica, so the work is repeated, and two short
stalls count as one long one. Keeping the call would raise the tolerated stall by less than a second, and would need another way to notice a call
that a restart has lost. Limiting the nodes to two processors saved only a fifth of the CPU time, and made the two classes slower.

**Cost.** Only the `large` classes, the fault runner's own runs and the archive's demo run nodes with the optimizing compiler.
