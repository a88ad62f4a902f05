# The replicated filter

## Problem

About 80% of the keys of the workload are rows that fail one test, such as `has('flagged', true)`. Even as hits they cost two loads from main memory each, and at 15 billion edges most of them miss.

## Decision

[docs/front-cache.md](../../docs/front-cache.md#replicated-filters) has the rules.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is replicated | A superset of the vertices that pass. Any other is rejected, and a member is tested on its row | The exact set, which needs versions, outcomes and the label, and holds whole ids |
| Updates | A vertex is added when a passing value is locked, and never removed. A set that has doubled is loaded again | Removals, which a Bloom filter cannot do, and which an older snapshot must not see |
| Events | The front server reads the key's token in each change of a row | A hash of the key in the event. The tokens made it unnecessary |
| Ranges | One filter for all lower, or all upper, bounds of one key and type, with the widest of 16 samples | One per operand: real thresholds differ in every request |
| Whether a value is rare | The scan tells, after 1,024 vertices | The share of hits that match, which is unknown at a low hit ratio |
| Pace of the scan | One examined vertex per tested one, in the background, each page at a new timestamp | One snapshot, which a partition of 11 million vertices would outlast. An index, which few such properties have |

## Gain

A test costs 23 to 53 ns instead of 190 to 260 on a cached row (the loaded host of [front-cache-table](front-cache-table.md)), and needs no entry. On 2 million edges, each front server scanned
about 400,000 vertices in its first minute, for `flagged` and for the bounds of searches.

## Limits

- A gap in the stream discards a partition's sets ([a new leader](interest-sets.md) no longer does), and each front server scans for itself. By calculation, 40 front servers at 590,000 operations/s load a graph of 200 million edges in about
  a minute, and one of 15 billion in over an hour. Sharing a scan through the leader was not built.
- The tests with which a search verifies its candidates are sampled too, although nearly all pass. Such a filter costs a scan, and rejects nothing.

## Checks

The simulator's seeds select a filter after a single sample. They did not catch a scan that skips the wait for earlier locks in 150 seeds, since that needs a late vote of another participant. It has a scripted test.
