# Label keys and counts

## Problem

A filter on a label with 100 vertices read every vertex, and failed once other labels held a million. Tools that show a graph's schema
need counts per label without a scan. Neither may add work to a payment on the event loop.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Label keys in the change log, like rows | All keys of a label share one history bucket, and a page needs views of two key ranges |
| Migrate with the existing background sweep | It skips an entry that changed while it was read, and starts again after a restart. Both break counts |
| Counts in the partition header, updated as entries apply | A map update per edge on the loop, and the migration races with it |
| Derive both in the write-back batch | Nothing on the loop. The batch is the only writer, so it can also migrate 65,536 stored keys and save its position atomically |

The keys of one label are in the order of their vertex keys. A scan can therefore merge the usual overlay of recent changes, and switch
between keys and rows at any page. Each page decides from the counts. The threshold of an eighth is an estimate of a point read against an iterator step.

In `LabelKeysTest`, scanning 100 of 20,000 vertices takes under 300 accesses to the store; without the keys it takes one per vertex. Every
simulator seed ends by comparing the counts with a scan.

`count()` in Gremlin still scans, because the maintained counts are not of one snapshot.

## `or()` and indexes without a label

`or()` stays in the plan and decides the result; the search only receives its alternatives as a hint. A part of the union omits the hits that
an earlier part's conditions accept, so no set of returned ids is needed. An index without a label has the empty label, which no vertex can
have, so the stored format is unchanged.

The simulator's index checker had ignored labels, since no two labels shared an indexed property. The first workload in which they did
failed 11 of 32 seeds by expecting accounts in an index of sessions. The checker now filters by label.
