# Erasure

## Problem

Every file was cleaned only by further writes. Reading the code showed six places where an idle cluster kept a dropped value forever.

| Place | Cause | Change |
| --- | --- | --- |
| Raft log | Compacted only above 192 MiB | Rolled by age too |
| Recycled log file | Old entries stay wherever new ones do not reach | No file is recycled across a roll |
| Table files | A tombstone may never meet its value | One full compaction per period |
| RocksDB's manifest | Keeps the boundary keys of deleted files | A new manifest at every change |
| Intent log | Trimmed in whole chunks of 256 records | Trimmed to the record; trimmed records of a kept chunk are overwritten |
| Idempotency results | Expire at the watermark, which followed only write attempts | The leader raises it when a claim is due |

## Options for the table files

RocksDB's `periodic_compaction_seconds` moves a file down one level per period, so the bound would depend on the number of levels. Compacting
only the ranges of deleted keys covers everything once expiry runs, because keys are hashed. A full compaction rewrites a node's data once a day. Its
effect on latency at full size was not measured.

## Test

`ErasureTest` runs real processes with a period of 3 s, and searches every file. It first requires the value to be present in the table files of
both tiers. That check failed at first: index keys store each character plus one, so a search for the plain text would have passed without
proving anything about the index. It now searches both encodings. `ClaimExpiryTest` covers idle claims in simulated time.
