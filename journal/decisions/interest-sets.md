# What a front server follows, admits and keeps

## Problem

Three costs of the [front cache](front-cache.md) grew with the cluster, and not with one front server's traffic.

- Each front server received every write: by calculation, 25 MB/s at 150,000 writes/s, and most of a core if all keys are cached.
- The cache stayed cold. On 30 machines of 4 cores (10 front servers, 50 million edges, 147,500 operations/s, one run), an operation took 1.0 read rounds after 60 s, and 0.55 after 10 minutes.
- A new leader emptied its partition on every front server. Each then scanned it again for its filters, right after a failure.

## Decision

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What the leader knows of a reader | A Bloom filter whose bits for one key share a word. The reader's index is ordered by the hash that selects the word, so it computes any word again, which also removes keys | The exact keys, of which 40 front servers would put millions on each storage node. Not built |
| Values that pass a replicated filter | Marked for all readers when they are locked, so that each test runs once | A test for each reader and sync. Not built |
| Keys that are written far more often than one front server reads them | A credit: a hit adds 16, and a change takes 1. At 0, the row or list is declined for 60 s, and leaves the interest set | Removal after 64 writes without a read, as before: the key was soon filled again |
| Admission | A sketch counts the misses of all lanes. A key needs one to three, and fewer while few keys miss, since a fill then saves a whole round trip | One fill per 16 looked-up keys, as before |
| A new leader | It lists the keys that changed above the reader's closed timestamp, from its undo log and its locks. The reader removes those and its open entries | A replicated stream, which every write would pay for on followers. Not built |

## Each change's gain

| Change | Gain |
| --- | --- |
| Interest sets and credits, `6883d8ae` | On the 30 machines, a front server's stream fell from 5.2 to 2.1 MB/s, in one run each. **The cache's loop stayed at 50 to 65% of a core** |
| Admission by misses | Not timed alone. A front server of the 30 machines then filled up to 30,000 entries a second, and still took minutes to warm |
| Keeping entries under a new leader | No scan and no empty partition after a leader's crash in `FrontCacheTest`. Not timed |

## Wrong guesses

The stream's size was expected to set the loop's cost. But the events that an interest set removes are those of uncached keys, which took about 130 ns each, against 1,600 for a cached one.

The first version of the resumption gave a wrong answer. A review found it before it was merged. The new leader gave a resuming reader every key, but learned its tests only from the next interest update.
A value that was locked between the two was not marked for all readers, and that update then narrowed the set before the events were selected. The kept filter rejected the vertex from then on.
The resume point now sets the tests. `FrontCacheTest` holds back the update, and `cache-resume-without-tests` is the deliberate bug.
