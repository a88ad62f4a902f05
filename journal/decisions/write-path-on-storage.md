# The write path on storage nodes

## Problem

With a front cache, a storage node does little but write, at about 300 us per write with its frames. The standard traffic hides that, so `bench run --write-percent 100` was added.

## Profile and roofline

async-profiler with kernel and RocksDB frames, on three storage nodes with one loop each, 1 million edges and 8,000 writes/s. Each figure is microseconds per write on all three replicas: the range of
four profiles of 18 s. **Other work kept 28 of the host's 32 cores busy, so read these as shares.** A stack counts in the first row that it matches.

The floor is an estimate for a quiet host and the present design. A write has 1.6 prepares and changes about four keys on each replica. A cache miss takes 100 ns, an insertion into RocksDB's
skip list 0.6 us, a sync 100 us and a frame 20 us. A busy node syncs 250 times a second at any rate, so the last two rows fall with the rate: at 40,000 writes/s their floor is 5 us, and the total 46.

| Part | Before | After | Floor | The floor is |
| --- | --- | --- | --- | --- |
| Followers' warming scans | 11 to 48 | 0 | 0 | |
| Codecs | 16 to 18 | 13 | 3 | 1 KB of messages and 0.7 KB of log, each coded once |
| Updating cached lists, with the prefetch | 15 to 18 | 14 to 15 | 3 | Ten overlapped look-ups, and the copy of each list |
| Preloading and applying the rest | 35 to 36 | 30 to 32 | 8 | 12 keys with four misses each, and two in the outcomes per prepare and replica |
| Prepares and decisions | 12 to 14 | 12 to 13 | 4 | Locks and validation of two vertices |
| The reads of writes, with loads of absent keys | 23 to 26 | 29 to 30 | 5 | 2.2 cached keys, and 0.2 look-ups in RocksDB |
| Write-back with its capture | 14 to 15 | 11 | 8 | 12 insertions |
| Flushes, in the profiles that had one | 7 to 8 | 8 | 4 | Compactions are extra; none ran |
| Raft's logic, index pulls and the rest of the loop | 24 to 27 | 23 to 27 | 6 | |
| Syncs with their hand-overs | 24 to 26 | 24 to 26 | 9 | 750 syncs a second |
| Sockets and polling | 30 to 33 | 32 to 35 | 15 | 6,000 frames a second |
| **Total, without the compiler and the collector** | **215 to 245** | **191 to 207** | **65** | |

"After" is two profiles of the third node of the same cluster at the same time. It led other partitions, which probably explains its reads: they are mostly seeks for the accounts with the most links,
and differed by a factor of 1.8 between three nodes of one build. Writes of the windowed mix had the same shape of profile afterwards, at 223 us and 6,000/s.

**The floor is missed by a factor of three.** After the first row the profile is flat: no Java method has more than 2% of the samples by itself.

## Changes

The gains are from the profiles above. The bytes are the storage tier's allocation per `add_payment` in `bin/simulate --costs`, from 53,159, with each commit on top of the one before. No change altered round trips, key reads or messages by 1%.

| Change | Gain, us per write | Allocated bytes |
| --- | --- | --- |
| **A generated class per record and sealed codec.** The shared classes made an indirect call per nested component | 4 to 5 | -1,187 |
| **A grown follower warms only after another pass of a leader.** One pass of a leader used to make every later growth a reason to scan the partition again | 11 to 48, in bursts | 0; the run is too short. 11,000 of 45,000 in one allocation profile of real nodes |
| **Chunks of a long cached value are numbered from the end,** and equal ones are not rewritten | About 2 | -1,642 |
| **An outcome segment is encoded without look-ups** | About 0.7 | 0 |
| **The rows and lists of an entry are prefetched together** | About 2: it saves 6 to 7, and costs 4.6 | +1,440 |
| **Write-back every 4 s on replicas without reads** | About 3 | +956 |

The gains of the third and fifth rows come from the same stacks, so their split is uncertain.

What they cost:

- Generating the codecs of all RPC methods takes about 230 ms of CPU when a node starts, on the busy host. A command such as `schema show` took 1.41 to 1.47 s of CPU, against 1.41 to 1.45.
- A follower lacks more of the vertices that were created since its last pass. It repeats the pass when a leader of its loop does, which is after misses of a tenth of the keys, and when it is idle.
- The repeated scans became rarer as they added up, and stopped when the cache was 60 to 80% full. So that gain is largest for a young cluster whose data fits in memory, and nothing for one whose cache is full.

## Together

Three alternating runs of `40b8178e` and `8cf75c4a` on a quiet host of 32 cores, with 4 + 6 + 4 nodes and at most 0.03% of the time stolen. No request failed, and no answer was wrong.

```sh
bin/stratagraph bench capacity --launcher OTHER/bin/stratagraph --edges 1000000 --node-option=--warm-up=0 --write-percent 100 \
  --start-rate 14000 --rates 18000 --warm-up 24 --duration 16 --final-checks 2000
```

| At 18,000 writes/s | Before | After |
| --- | --- | --- |
| Storage, us per write | 239.9; 228.7; 240.6 | **202.5; 198.9; 203.4** |
| Front servers | 156.9; 153.3; 156.8 | 151.2; 149.7; 152.1 |
| Index nodes | 39.9; 33.1; 34.0 | 31.1; 29.9; 31.7 |
| Writes/s per core | 2,290; 2,409; 2,318 | 2,598; 2,642; 2,583 |
| Write p50, ms | 10.3; 10.9; 10.9 | 10.8; 10.3; 10.8 |
| Write p99, ms | 18.6; 18.1; 18.4 | 17.3; 16.6; 17.0 |

Storage takes 16% less at the median. This is a fixed rate on a young cluster whose data fits in memory, which favors the change to warming. Neither the capacity nor a mix with reads was timed.

## Not built

| Option | Reason |
| --- | --- |
| Applying entries from their bytes | Followers take 2.3 us to decode, and encoding keys takes about 2. The rest of applying is cache misses, which a second implementation of each mutation would have too |
| Write-back every 4 s on leaders too | A load of a list whose bucket has unwritten changes cannot run on the loop. At 1,000 writes/s per partition that would be an estimated 60% of the buckets instead of 20% |
| Writes without their read round | The reads of `add_payment` and `flag_card` take storage only about 7 us per write. It was [built later](assumed-vertices.md) for its round trip |
| Fewer hand-overs per sync | They are two wake-ups, about 8 us per write at this rate. Only asynchronous I/O on the loop removes them. [Earlier options](storage-cpu.md#dropped-or-not-built) for the sync itself failed |
| Lower priority for flushes and compactions | It needs a host whose cores are all busy to show a gain, and there it could starve them. In a wall-clock profile of 70 s with two flushes per node, at most 9 of the loops' 41,507 samples were in RocksDB's mutex. The seconds of the flushes had a write p99 of 27 to 46 ms, and the others 21 to 130. **No compaction ran, so its effect is unmeasured** |

## Wrong guesses

- I expected applying to be the largest item. It was a background scan that no list of candidates had, and that a short profile can miss altogether.
- I expected the prefetch to save 7 us. It removes that much from the look-ups, but computing each key twice takes half of it back, and the probe itself still waits for memory.
- I expected generated codecs to halve that row. Most of it is varints, strings and the allocation of the decoded objects. Lists still make one interface call per element.

[write-path-round-trips](write-path-round-trips.md) continues this entry.
