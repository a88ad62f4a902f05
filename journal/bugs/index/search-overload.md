# Searches never recovered from a short overload

## Symptom

On [120 machines](../../measurements/target-on-120-machines.md) at 400,000 operations/s, one index node reached 95% of its loop. Within a minute all 20 had, and most searches by phone or by range failed for as long as the load lasted.
An index node then received 70,000 messages a second instead of 10,000. Release 0.3.0 had failed there in the same way, without a known cause.

## Cause

1. A search decoded every posting that was retired after its snapshot, and sorted all that were in its range. Its cost thus grew with its wait, and its wait with the cost: from tens of microseconds to a millisecond.
2. A search went to the second replica after at most 200 ms, so a slow shard got every search twice.
3. After one timeout, the searches of that shard had 100 ms, which is less than a normal search takes on those machines. Clients repeat a failed request three times, and a range search asks every shard, so one failing shard quadrupled the load of all.

## Fix

- A search first reads its page without retired postings, and then adds only those up to the page's end. Each chunk of them is sorted.
- The hedge delay, four times the mean latency, may now reach 750 ms. The short timeout is at least twice that delay.

## Measurements

15 storage, 10 front and 2 index machines at 147,500 operations/s for 60 s, without the front cache. One index node pauses for 15 s, and the other for 2 s within those. One run each.

| Build | Searches per second that an index node served while saturated | Recovery | Failed |
| --- | --- | --- | --- |
| Before | 500 to 1,700 | None in 34 s | 198,644 |
| Sorted chunks, and both timeouts | 2,600 to 4,400 | None in 30 s | 178,511 |
| Also only up to the page's end | 28,000, at 82% of its loop | After 6 s, the pause included | 36,769, with those of the front servers' cold start |

My first guess was the decoding, which led the profile at full size. With that gone, sorting the matches took its place: a search for recent flags has no upper bound, so nearly every retired posting is in its range.
The two timeouts were not measured alone. An index node still serves its queue in order, so a load above its capacity makes all searches late.
