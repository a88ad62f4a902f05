# Open work on the cache, the feed, splits and failures

What the first changes after 0.3.0 left open, and the traps that they uncovered. Most of it is read from the code, not run.

## Front cache

- One loop applies the whole stream. At 150,000 writes/s to keys that are all cached, that is most of a core, and a saturated loop delays every hit. A cached change copies its entry three times.
- The stream is 55 bytes per change, or 25 MB/s per front server. A leader change discards a partition's entries and filters.

## Splits

See [what remains](online-splits.md#what-remains).

## Search refresh and the feed

- The refresh's threshold of 16 partitions is an estimate.
- The feed's steady state with trims is not measured, and a reader [catches up too slowly](../measurements/change-feed-cost.md#one-reader-and-its-catch-up).

## Failures

- A counter takes about three round trips per contending front server.
- While any call of a lane waits for a leader, every old request leaves the load count, so only the memory limit bounds a second overload.
- Followers no longer rescan a grown partition into their cache. The p99 after a failover that follows minutes of writes is not measured.
- With default sizes, `fault-run --upgrade-from` wrote a history of 1.9 GB on a busy host, whose check had not ended after 9 minutes.
