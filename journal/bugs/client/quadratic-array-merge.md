# A row with a large array blocked a front server

**Found by** an independent model that tested backups and loads.

**How it showed.** One row with 100,000 values left reads without a response for over 15 s.

**Cause.** `RowMerger` scanned and copied the list for each value, on the event loop.

**Fix.** Values are merged through a hash set. The first version built that set per row, which left many rows of one vertex quadratic, so the rows of a batch are now grouped by id.

**Cost.** Not measured. A key with one new value needs no set.

**Tests.** `RowMergerTest.mergesALargeArrayInLinearTime`, which timed out before, and `mergesManyRowsOfOneVertexInLinearTime`.
