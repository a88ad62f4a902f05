# Concurrent reads of large vertices made a front server exit

**Found by** an independent model that tested the storage engine.

**How it showed.** 96 clients that read vertices of 10 MB caused an OutOfMemoryError on an event loop.

**Cause.** Responses were read from the socket without a bound, and waited uncharged in a lane's background queue. A request that was evicted for its
memory also kept its results until its next task.

**Fix.** Above 8 MiB of waiting responses, a lane delivers the oldest at once, which charges them, and a connection stops reading while its loops are
that far behind. An evicted read frees its results at once. A scan keeps 4 MiB of first pages in total instead of 1 MiB per partition.

**Cost.** Large background responses can be delivered ahead of their turn. In the reproduction, 1,040 reads succeeded and 1,569 were RETRYABLE.

**Tests.** `RpcTest.keepsFewBytesOfResponsesWaitingForTheirWorkClass`, which failed before.
