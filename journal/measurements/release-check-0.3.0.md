# The release check of 0.3.0

All runs shared one host with 32 cores. Unless a row says otherwise, they used c21fc5b5. The only later changes to the product are
[the drain of a stopping front server](../bugs/front/drain-closes-unread-requests.md) and [the check of JavaScript's maps](../bugs/query/javascript-map-as-endpoint.md).

| Check | Result |
| --- | --- |
| The finders' 155 reproductions, seven at a time, at load averages of 100 to 200 | 149 passed |
| The other six | Three stopped in their set-up or control, and passed when run again at a lower load. Two expect a recovery [without consent](../bugs/storage/old-disks-without-consent.md); copies that give it pass. The stop behind HAProxy failed twice, and passed in 18 of 18 stops after its fix |
| The four races | Three runs in a row pass, with the original scripts |
| Random faults, and the three failures under benchmark load | Pass; [Guarantees](../../docs/guarantees.md#results) has the figures. The scenarios had `--memory-mib 16000`. The run with 240 processes used 83950921 |
| Simulator | 30,000 seeds from 1000001 pass, 2,000 with a lost majority from 1100001, and 2,000 with expiry from 1200001. All 88 deliberate bugs are caught. Of 3,000 earlier seeds with a lost majority, [900774 fails](../bugs/storage/first-stored-map-not-flushed.md) |
| Differential test | 106,832 queries from seed 7001 agree |
| Fuzzers | [One new difference](fuzzer-differences.md), which is open |
| Known issues with a script | Four fail as expected. `stress_write_gap` and `cold_start` need an idle host, and were not run |
| Upgrades, with an independent model's checker | 0.2.0 rolls forward, back and forward under load and is finalized; 0.1.0 upgrades after a kill; backups of both restore |

## Timed scenarios

| Build | Setting | Result |
| --- | --- | --- |
| Before 26ed2642 | No warm-up, an overloaded host | `front_crashes` (1.22 s), `index_backlog` (11.7 s), `second_restart` (3.1 s) and three cases of `node_partitions` missed their limits. The second rebuild of `slow_rebuild` had no result. The others passed |
| 26ed2642 | `--memory-mib 16000`, four at a time, load averages of up to 110 | `front_crashes`, `index_backlog`, `node_failures`, `node_partitions`, `broken_links`, `slow_nodes`, `second_restart` and `slow_rebuild` passed |
| 83950921 | The documented options, two at a time, load averages of 30 to 210 | `front_crashes`, `index_backlog`, `index_pause`, `broken_links` and `slow_nodes` passed. Three missed a limit |

- `node_partitions`, with an isolated index node: p99 was normal for four seconds, and then rose to 113 ms. The other scenario's twelve nodes began their warm-up in those seconds.
- `node_failures`, with a paused index node: the p99 of searches was 51 ms in the ninth second, and at most 16 ms in the other fifteen. The test suite ran beside it.
- `second_restart` took 5.2 s at a load average of 150.

The other work is the likely cause of all three. No run on an idle host has confirmed that.
