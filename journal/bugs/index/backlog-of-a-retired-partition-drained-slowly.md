# The backlog of a retired partition drained at one page per 100 ms

`bin/simulate --splits --seed 8000729` on `8c5123ee` failed its progress check: 10 s after the faults, two index replicas were still 1,112 records behind. No search was wrong, since such a replica is not fresh.

A retired partition sends no list of pending writes, so that it cannot make a replica fresh. The puller took each such response for a failure caused by large writes, and backed off up to 100 ms, although the page had records.
With that seed's pages of one record, it applied ten a second. With production pages it would be 2.5 MB a second.

A response that leaves a backlog now counts as progress. The seed passes with that change alone. `SplitFaultTest.indexReplicaDrainsTheBacklogOfARetiredSourceWithoutABackoff` fails without it.
