# Failures on starved processors that stay unexplained

Found in the project's own journal, and tried again on a shared 32-core host with a load average of 80 to 190. Nothing was fixed for them.

| Record | Attempt | Result |
| --- | --- | --- |
| A write gap of 11.4 s in `bench stress` | 200 s, seven nodes with 512 MiB on 3 shared cores | **Reproduced:** 14.0 s, without an election. Nodes of all roles took storage nodes for unreachable, and front servers reported too little processor time. The cause was not isolated |
| Requests fail in a rolling restart | `bench restart --driver stock` at 1,000/s on 8 shared cores, with a warm-up of 10 s | 143,553 of 170,000 failed, nearly all by timeout. The p99 was 5 s from the first second, so the run shows overload and says nothing about restarts. 113 requests lost their connection |
| Requests fail after a cold start | The same cluster, with the lean driver, directly after `cluster start` | **Reproduced:** 700 of 20,000 timed out in 20 s. No write failed |
| A trim of the native heap fails requests | No run of that size fits the host | One trim of 625 MiB occurred in `slow_rebuild`, after its clients had stopped, and caused no election. Not reproduced |

`verification/known-issues/stress_write_gap.sh` repeats the first attempt.

The second rebuild of `slow_rebuild` has no result. Its writes took 15 minutes and ended with an error, which the runner prints only after it has checked the history;
the run was stopped before that. An earlier run exhausted the runner's heap of 3 GiB after 12 minutes. No storage node logged an error or an election in the later run.

Not tried: the runs on 120 machines and with 240 processes, reads at a leader near its write capacity, and `export` beside traffic.
