# Adding an index made a search over large vertices fail

**Found by** an independent model that tested the indexes.

**How it showed.** A count over 3,000 vertices of 100 KB worked by scan, and exceeded the memory limit with an index.

**Cause.** One read verified up to 4,096 candidates of any size.

**Fix.** The read ends after about 8 MiB, and the other candidates wait for the next page. A vertex's keys are also derived once per read, not once
per candidate. If the hits of another index must be sorted and exceed one read, the search sorts them by a read of only the indexed keys, and then
reads them in pages in that order.

**Cost.** Records that arrive beyond the first unread one are read again. Such a sorted search takes two more reads.

**Tests.** `LargeValueIndexTest.returnsLargeVerticesInBoundedPages` and `sortsLargeVerticesOfASecondIndexAndReturnsThemInBoundedPages`, which both failed before.
