# The front cache, splits and stable timestamps under an independent test

A tester who wrote none of the changes from 6d8f7d51 to d4ebfb7f read the code behind each promise, and ran the unchanged programs as separate processes.
It found no lost write and no stale read. The host was busy, so the load was only some hundred requests a second, and narrow races between threads rest on reading the code.

## Method

Two front servers, three storage nodes and two index nodes ran in network namespaces, with users, the stock Java driver and, except in two runs, mutual TLS.
Each storage node had an ext4 image, which a power cut shut down without a flush. Other faults were kills, pauses, one-way and two-way cuts, old and empty disks, and schema changes.

| Promise | Check |
| --- | --- |
| P1, P2, P3, P6 | Each group of vertices has one writer, which records every state that it proposes. Each of 24 kinds of read must equal one state that real time allows, also two groups in one request, in `g.tx()` and inside a write |
| P5, P6 | Transfers keep their sum, increments have distinct results, and at most one of four racing upserts or checks takes effect. Whoever learns that an element exists then finds it |
| P4 | `index verify` and `graph verify` pass after each run; the 10 s are not timed |
| Errors | A refused write is never read, and two copies with one idempotency key return equal results |
| Feed | In its order, each searching write saw the state before it |

The checker missed the patch `cache-fill-skip-lock-wait` at first. It caught it once a workload read new keys during their commit.

## Results

| Subject | Run | Last commit |
| --- | --- | --- |
| All of the above, with the front cache | Two runs of about 3 minutes | 3a6c62e8, d4ebfb7f |
| Front cache | Eviction at 1%, replicated filters, 36,000 comparisons of hits with misses, expiry, and all disks restored to an earlier time | 3a6c62e8; the comparisons on 241150a5 and earlier |
| Splits | 28 manual and 3 automatic ones, most with a fault or an outage; a backup and a restore across one | d4ebfb7f |
| Search refresh | About 20,000 searching writes replayed in the order of the feed | d4ebfb7f |
| Deactivation | 12 reboots, old or empty disks during three long outages | cae20ce4 |
| Upgrade | From 0.3.0 under load, back, forward, and finalized | 6b9c1acd |
| Restore to a time | Two times and the latest state, after a split, a reboot and a killed follower | d4ebfb7f |
| Queries | About 5,000 spellings of access paths and 1,600 writes against 0.3.0; 8,000 unusual literals in templates; the encodings of vertices against 6d8f7d51 | 3a6c62e8; the others on earlier commits |

## Finds

| Find | State |
| --- | --- |
| Ten spellings in which a merge matched without a key of a lost JavaScript map, which 0.3.0 refused | Nine are refused since 4b44f701. **Open:** a default for the lost key that is stored, read back and matched in one request |
| `cluster split` without `--at` was always refused | Fixed |
| A warning named two equal cluster ids as different | Changed by its author; not checked again |
| A batch of merges with two errors may report another one than 0.3.0 did | Not changed; neither applies anything |

Not run: S3, a decommission or the loss of only a majority during a split, clock faults, the Python, Go and .NET drivers, and more than nine nodes.
