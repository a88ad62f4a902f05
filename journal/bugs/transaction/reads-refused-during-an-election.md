# A busy lane refused reads during an election

**Symptom.** In one of three runs of `peak_pause_storage` at 8,700 requests/s per lane, 2 requests failed; each run had 451 to 1,088 retries. The front servers refused reads as unavailable 30 to 55 ms before the elections ended.

**Causes.** Two limits gave the same error. I suspected only the first.

1. A lane kept at most 4,096 reads waiting, which is 0.47 s of that traffic. An election takes 0.45 to 0.6 s.
2. A read beyond the budget for resends failed. A follower serves reads at old timestamps and redirects the others. Each served read ended the outage, so the whole window went to the follower again, and spent the budget.

The logs of the failed runs cannot tell the two apart.

**Fix.** A lane keeps one waiting read per 8 KiB of its memory pool, and at least 4,096: about 36,000 with a heap of 700 MiB. A resend beyond the budget waits for the next tick of 25 ms. The limit of 1.2 s on a read's wait is unchanged.

`ReadRoutingTest.keepsTheReadsOfABusyLaneWaitingDuringAnElection` sends 16,000 reads in the 0.8 s after a leader's pause. With only the higher limit, 8,832 still failed; with both changes, none does.

**Rejected.** Longer delays between the benchmark's retries, which would change the scenario and help no other client.
