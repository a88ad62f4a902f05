# The final check of 0.4.0

An independent model that wrote none of the product ran the checks that the [release check](release-check-0.4.0.md) and the [black-box check](black-box-check-0.4.0.md) had left out,
and reviewed each later change. Each row is one run. Unless it says otherwise, it shared 18 cores with other work at load averages of 45 to 105, so no time below measures the product.

## Findings

| Finding | Result |
| --- | --- |
| The second fix for [moved voters](../bugs/storage/late-response-loses-address.md) was incomplete: the next map cleared the way back from an outdated hint | Found by reading, shown by a test with a control, and fixed in 6acb2fd7. Twelve moves of all nodes with random pauses did not trigger it in the unfixed build |
| `RecoveryTraceTest` no longer caught `recovery-accept-old-read`, because a commit is now published before its acknowledgement | The test also requires the refusal of that read (3748203e) |
| Seed 44100248 with `--lose-majority` on 86901116: a split waited for an index build for ever | The loss had undone the end of the build, and the simulated operator skipped the manual's `schema apply`. It now repeats that (d64148a0) |

### The replica that `graph verify` could not read

It happened once, on the data of 0.1.0 at new ports, before both address fixes. The logs are lost, so this cause is inferred from the code.

The command takes new snapshots for 30 s while a running node has a replica without a pin. A follower grants a pin only after its leader's read barrier. Each storage loop has its own addresses, and
a late hint could leave one of them with a voter's former address until the restart. That loop's followers of that voter then get no barrier, while the node stays ready and answers probes. With three nodes,
two loops and six partitions, that is about one replica of 18, as observed. A slow host alone would have had to fail the same pin in every attempt for 30 s.

## Deliberate bugs

All 199 are caught: 195 on 6acb2fd7 and 4 on 86901116; 115 by seeds and 84 by their named tests. Each named test also passed without a patch. To save a Maven build per patch, the patched class preceded the build on the class path.

The latest first failures were at seeds 418 (`collect-outcomes-early`), 251 and 176; all others were below 100. `FaultRunTest` failed with and without its patch at a low priority and a load average of 90, where nodes
stalled for seconds. Its saved history was clean. At a normal priority it passed, and reported the patch's phantoms.

## Simulator

| Seeds | Commit | Result |
| --- | --- | --- |
| 400 with `--lose-majority`, from 44100001 | 86901116 | 399 pass; the other is above |
| 400 with `--expiry`, from 44200001 | 86901116 | Pass |
| 200 with `--lose-majority`, from 44300001 | 3b51d6d9 | Pass |

## Named scenarios

No history had a wrong answer or a lost write. The clusters had two front servers, except in `front_crashes`, and those of the first two rows had no warm-up.

| Scenario | Commit | Result |
| --- | --- | --- |
| `splits`, `old_majority`, `dead_majority` | 6acb2fd7 | Pass |
| `empty_majority`, `corrupt_disk`, `full_disk`, `operations`, `index_growth`, `rebuild`, `reordered_updates` | cd6c1e6f | Pass |
| `front_crashes` | cd6c1e6f | Passes; keys are writable after at most 0.70 s |
| `index_pause` | 9efb7e9b | **Fails** at a load average of 82: 577 of 28,107 searches were refused |
| The same on 7 reserved cores, with 3 storage nodes | d64148a0 | Passes |
| `lost_partitions` | 9efb7e9b | **Fails** at a load average of 105: 49% of the reads and 20% of the writes of the other partitions failed |
| The same at a load average of 56 | d64148a0 | Passes; none failed |
| `broken_links` | d64148a0 | No request failed after 3 s. One of five cuts **misses** the p99 limit at a load average of 49: it was 8 to 51 ms, and 10 to 17 before |
| `slow_nodes` | d64148a0 | **Misses** the p99 limit with the delay of 420 ms at a load average of 54: the leaderships moved after 10 s, and the p99 then stayed at 24 to 83 ms, against 28 to 36 before |
| The same at a load average of 20 | d64148a0 | Passes; the p99 is back after 7, 7 and 9 s, against a limit of 10 |
| `index_backlog` on 7 reserved cores, with 3 storage nodes | d64148a0 | Passes; 4.2 million updates drain in 6.2 s |
| `slow_rebuild` on a tmpfs, without warm-up | 3b51d6d9 | The first rebuild passes. The second has **no result:** the run was stopped 4.5 minutes into it, at load averages of 77 to 119 |

## 240 processes

On 37a3e4c0, with `--memory-mib 64000`, no warm-up and only the first compiler tier, two rounds pass: 4 faults and 14,484 successful requests without a violation. The nodes were ready 38 s after the
largest fault, which killed all 120 storage nodes. The load average was above 130, on 18 cores.

## The frozen code

68d4f9ec was a development commit. Its product differs from 3b51d6d9 only by the retry delays of commits (59cbc4fb) and the format of one option's description.

| Check, with TLS | Commit | Result |
| --- | --- | --- |
| The fault runner for 30 minutes, with 8 nodes, 200,000 edges and 1,000 benchmark operations/s | 68d4f9ec | Passes: 62 faults of all 21 kinds, 352,990 successful requests, 3 restored backups |
| The black-box checker: 10 workloads, 16 kinds of fault, and a feed reader that was killed 24 times | 68d4f9ec | Clean: 28 faults, 113,377 successful requests, 49,818 feed lines |
| The same from the real 2bbef676 forward, back, forward and finalized, with 8 workloads | 68d4f9ec | Clean: 39,014 successful requests |
| The same with a front cache of 25%, 4 rounds of splits, old and empty disks, and the feed | 3b51d6d9 | Clean: 15 faults, 42,699 successful requests, 16,199 feed lines |
| The fault runner from the real 2bbef676 forward, back, forward and finalized | 3b51d6d9 | Passes, with 178,666 successful operations during the upgrade, and a round of faults after it |

## Old bugs

The 76 reproductions without an earlier result ran on 6acb2fd7, cd6c1e6f, 9efb7e9b and 86901116, and 72 pass. The other four expect a behavior that was changed on purpose.

| Case | Expects | Now |
| --- | --- | --- |
| `membership-6`, `membership-10` | A recovery [without consent](../bugs/storage/old-disks-without-consent.md) | Copies that give it pass |
| `stress-5` | Exit status 0 from `graph verify` behind a broken link | It ends in 3 s, names the unread node, and exits with 1 |
| `transactions-6` | No conflict through a vertex that `g.tx()` returns | That [lost updates](../bugs/front/update-lost-through-returned-vertex.md) |

## Later changes

The random queries ran on two clusters of real processes, with and without indexes, on both engines, and on TinkerGraph.

| Change | Check | Result |
| --- | --- | --- |
| `min()` and `max()` (cd6c1e6f) | 3,900 queries over mixed number types | Agree. The sign of a zero and the offset of a date from `min(local)` and `max(local)` still follow the order of the list |
| `E()` with values of the row (53d263da) | 3,300 reads and writes | Agree |
| Derived property ids (8c81b3f1) | 3,300 requests on lists | Values agree; ids are distinct and stable |
| Chains of upserts (abd72365) | A review, 1,300 queries, and 12 fresh seeds of `DifferentialTest` | **All missed a wrong answer,** which `QuerySemanticsTest` showed: with a merging sack, a root's input can resume after its end. It is fixed in 8edf6d07 |
| That fix, pair seeks (2c0b23c8) and paths (95fbfa5f) | Writes between barriers of merging sacks; cycles over several windows, with long lists | Agree |
| Slices of a feed page (a1f4473d) | 5,600 transactions at 11 limits, with labels, cursors and `changes tail` | Equal those of small pages |
| Replicated filters by default (cea75ce3) | The workload `thresholds` under 28 faults, on 9efb7e9b: 16,587 comparisons and 8.6 million hits | Clean. It catches `cache-filter-ignore-creation` in 40 s |
| The same | A load, a restore, expiry, the end and restart of a filter, and old disks in all storage nodes, on 86901116 | Right after each |
| RocksDB 11.14 (d5377aa1) | The black-box checker from the real 2bbef676 to 9efb7e9b, back, forward and finalized | Clean, with 39,370 successful requests |
| The ahead-of-time cache (6f9da20c) | SIGKILL at two stages of its write | The node starts, and records again |
| Refusals of delayed reads (2d23030b, 36087387) | A review only | No finding. No run here was known to reach those limits |
| Changed tests | The cost rows of cd6c1e6f, and `AutomaticSplitTest` | Follow the deliberate changes |

The first form of `thresholds` was clean without one hit, since its queries ran on the fallback, whose `has()` after `out()` starts no filter. Only the cache's metrics showed that.

## Seeds with splits

6,000 fresh seeds from 9100001 pass with `--splits` on 3b51d6d9. The goal was 20,000; the host had no time for more. 16,000 others had passed before the copy's pacing and the filters changed.
