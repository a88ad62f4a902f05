# Filters of the keys that exist

## Problem

Each new vertex and each new unique value is first found to be absent. The cache cannot know that, so the key was looked up in RocksDB, on the loop or on a disk thread. Its partitioned filters make that
[about 8 us per write](write-path-round-trips.md#not-built) of the standard mix, and a write that waits for a disk thread can miss a replication cycle.

## Options

| Option | Result |
| --- | --- |
| Unpartitioned filters in RocksDB | Not built. They need memory for every edge list too, and the call into RocksDB remains |
| One filter per partition, built when it opens | Not built. Every start would scan all rows and claims, also where nothing is ever created |
| **A filter per 256th of the hashes, built after loads of absent keys** | Loop and disk threads took 5.4% ± 0.6 less CPU time at 11,000 operations/s, and 4.0% ± 0.4 at 5,000/s |

The figures are from [simultaneous variants](replication-cycle.md#aligning-the-loops-of-a-node) with 90% writes on 1 million edges. On 12 million edges, with storage heaps of about 1.3 GB, the gain was 6.0% ± 0.3 at 7,000/s. The figures largely exclude the scans, since the filters outlived each slice. Each load of an absent key pays for scanning 128 keys,
so the scans cost at most about as much as the loads before them. A filter is dropped when its keys have grown by half, and then rebuilt in the same way.

Three alternating loads of 2 million edges on an overloaded host took 109, 121 and 94 CPU seconds of storage with the filters and the [changes to the disk](disk-stalls.md), and 102, 108 and 116 without. That shows neither a gain nor a loss.

## Correctness

A filter that lacks a key would hide a vertex or allow a duplicate, so it follows every creation, also during its scan. It describes only the newest state: an older snapshot undoes changes from "absent", as it does after a load.
Removed keys stay in it. Nothing is stored, and a replica that installs a snapshot starts without filters.

Two deliberate bugs cover the rules. The simulator finds `key-filter-ignore-write` at its fourth seed, and `KeyFiltersTest` scripts the creation during a scan.
