# A restarted replica contested the election of the one that had kept running

Found by `bin/fault-run --scenario second_restart`.

**Symptom.** Keys were writable 2.0 to 5.2 s after the restarted node's port opened. The limit is 2 s.

**Cause.** Mostly the host, whose processors were saturated before the fault. The logs also showed an avoidable second: the surviving replica repeated its pre-vote only every
500 ms, while the restarted one campaigned at once. Their elections collided and took up to three terms. Where the restarted node won, it served its first read up to 1.4 s later.

**Fix.** An active replica repeats its pre-vote within 200 ms. A resumed replica waits 250 ms longer for its first campaign, unless it is asked by a candidate with a shorter log.

**Cost.** When all processes restart, the metadata election and the partitions' elections each start 250 ms later.

**Not changed.** Partitions still open only after the metadata election. Opening them from the stored map would let a replica lead without a confirmed map.

**Test.** `RestartRecordTest.replicaThatKeptRunningWinsTheFirstElectionAfterARestart`.
