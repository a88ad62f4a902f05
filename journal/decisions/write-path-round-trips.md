# The write path: round trips against CPU time

## Problem

135,000 operations/s on one host need about 130 us per write in all tiers. 150,000 writes/s on 120 machines need few sequential round trips, since each costs tens of milliseconds there.

## Profile and roofline

`--write-percent 100` at 16,000/s on 2 + 3 + 2 nodes, before the changes below. The host was busy, so read the figures as shares. They are microseconds per write, without the compiler.
The floors are those of [write-path-on-storage](write-path-on-storage.md#profile-and-roofline).

| Tier | Measured | Floor | Largest parts |
| --- | --- | --- | --- |
| Storage | 163 | 60 | Applying 48, sockets 19, syncs 13, reads 12, write-back 11, prepares 10, loads 10, flushes 10, locks 10, outcomes 5 |
| Front servers | 80 | 25 | |
| Index nodes | 20 | 6 | |

**The goal of 130 us is missed by a factor of two.** No part of storage's profile promised more than a twentieth of the total, so I spent most of the time on round trips and waits.

## Changes

| Change | Gain |
| --- | --- |
| [Assumed vertices](assumed-vertices.md) | Round trips in `bin/simulate --costs`: `add_payment` 4.20 to 3.00, `flag_card` 4.32 to 3.00, `link_device` 5.28 to 4.34 |
| [Stable timestamps](stable-timestamps.md) | Reads that waited for a write: 5,906 to 2,477. A frequent cache hit needs no sync, and a frequent search no pull |
| [Provisional snapshots](stable-timestamps.md#provisional-snapshots) | On a busy lane, a write's first read overlaps its timestamp. Not timed |
| [Neighbor filters](neighbor-filters.md) | Seeks for `mergeE`: 7.3 us to about 4 |
| Outcomes are found by the period of their timestamp | Their look-ups fell from 4.8 us to below the profile's threshold of 0.9 |
| Cheaper varints and key locks, no timer for a prepare that is answered in time, no empty steps in planning a commit | No figure of their own |
| [Syncs follow the node's rate](replication-cycle.md) | Estimated only |

The profile after the first changes ran at 12,000/s beside a load average of 60, and had 171 us on storage and 87 on the front servers. The two profiles are not comparable, so **no gain in total CPU time is shown**.

## The profile with key filters

Shares of two storage nodes' samples at 9,600 writes/s on three nodes, with the front cache and one thread each, on a busy host. A write took about 120 us on all replicas, against the floor of 60. No flush ran.

| Part | Share | Floor, as a share of the same total |
| --- | --- | --- |
| Decoding, prefetching and applying entries | 32% | 12% |
| Syncs, with their hand-overs and the restart record | 12% | 7% |
| Sockets and polling | 11% | 11% |
| Prepares and decisions | 9% | 3% |
| Write-back | 8% | 7% |
| Reads, half of them seeks for `mergeE` | 7% | 4% |
| Raft's logic, pulls, dispatch, the compiler and the collector | 21% | 6% |

The largest single methods are interface dispatch with 2.9% and array copies with 2.5%. **No local change is left that promises more than about 3% of storage,** or 1% of an operation.
On 12 million edges at 4,000 operations/s, syncs took 26% and sockets 23%, and loads of uncached keys about 2%: with skewed keys, fixed costs outweigh the misses.

## Not built

| Option | Reason |
| --- | --- |
| One sync for all loops of a node | It saves an estimated 180 of the 280 us of each further loop's sync, or 1 to 2% of an operation, and needs a new layout of the logs |
| A memory-mapped restart record | 1.2 us per write |
| Unpartitioned filters in RocksDB, for absent keys | About 8 us per write, for memory that grows with the data |
| Applying entries from their bytes | See [write-path-on-storage](write-path-on-storage.md#not-built) |
| A faster buffer of changed postings | About 1 us per write |

The effect of flushes and compactions on the p99 of a five-minute run is still unmeasured, and so is the cost of 180 partitions.
