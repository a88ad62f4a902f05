# What grows during an hour of load

Every table that a write adds to has a rule that trims it, but no run had been long enough to reach all of those limits. This one
is an hour of `bench run` without faults, on commit `a29c89a`: 3 front, 5 storage and 4 index nodes with `--memory-mib 16000` on one
AMD EPYC virtual machine of 8 cores, 500,000 edges at the start, and 2,000 operations/s, 70% of the peak of short runs there. No request
failed and no answer was wrong. The p99 over the hour, 35 to 42 ms, missed the limits; the machine shared its host with other busy ones.

The figures are sums over each tier's nodes, from `/metrics` and `/proc`. The last two columns are counts, and the others MiB.

| Minute | Front RSS | Storage RSS | Storage heap in use | Index RSS | Index heap in use | History | Raft log | Retired postings | Outcomes | Intent records |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 785 | 3,791 | 2,900 | 452 | 71 | 103 | 146 | 0.4 | 53,482 | 22,520 |
| 5 | 786 | 3,848 | 3,080 | 472 | 78 | 16 | 278 | 1.2 | 52,327 | 21,038 |
| 10 | 803 | 7,551 | 3,891 | 494 | 83 | 16 | 408 | 1.2 | 52,819 | 19,458 |
| 15 | 803 | 7,577 | 3,473 | 514 | 88 | 16 | 538 | 1.2 | 52,432 | 17,843 |
| 20 | 803 | 7,573 | 4,123 | 535 | 97 | 16 | 669 | 1.2 | 52,022 | 16,826 |
| 25 | 803 | 7,618 | 3,984 | 556 | 101 | 16 | 800 | 1.2 | 53,821 | 13,711 |
| 30 | 857 | 7,620 | 4,303 | 577 | 105 | 16 | 928 | 1.2 | 52,910 | 13,176 |
| 35 | 857 | 7,684 | 4,154 | 598 | 116 | 16 | 980 | 1.2 | 52,192 | 11,109 |
| 40 | 857 | 7,700 | 4,785 | 619 | 124 | 16 | 1,018 | 1.2 | 52,778 | 7,991 |
| 45 | 857 | 7,695 | 4,524 | 640 | 132 | 16 | 1,005 | 1.2 | 52,532 | 7,061 |
| 50 | 857 | 7,708 | 4,894 | 662 | 130 | 16 | 994 | 1.2 | 52,410 | 5,379 |
| 55 | 857 | 7,714 | 5,423 | 683 | 135 | 16 | 1,016 | 1.2 | 52,854 | 24,435 |
| 60 | 858 | 7,720 | 5,262 | 705 | 142 | 16 | 1,006 | 1.2 | 52,325 | 30,472 |

- **History, outcomes and retired postings** are flat from the fifth minute. The first history figure is the bulk load's.
- **The Raft log** grows for 35 minutes and then stays at about 200 MiB per node. A half-hour run would have shown only growth.
- **Intent records** stay below about 30,000.
- **Storage memory** doubles once, in the first ten minutes, and then grows by 2% in 50 minutes, while the read cache fills from 90 to 251 MiB.
  The heap after a collection stays at 2.1 to 2.3 GiB.
- **Index memory is not shown to be bounded.** It grows steadily by 1 MiB a minute per node. The heap in use explains 71 of the 252 MiB. The rest is
  outside the heap; RocksDB's write buffers and block cache, which have limits, are the likely cause, but that is not measured. A longer run is needed.
  A [later run](../decisions/search-and-request-costs.md#index-memory) traced the growth to the block cache, and saw it almost stop at the cache's limit.
