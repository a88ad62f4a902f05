# Risks of memory and clocks that were not reproduced

An independent model that reviewed the project's records argued these from the journal. No code changed for them.

| Risk | What was done | Result |
| --- | --- | --- |
| `coalesce(inE().where(outV().as('v')), addE())`, or a weighted or grouped `sample(n)`, exhausts the heap | One run on real processes with 3,500 MiB in all, at degree 1 million: each query alone, then 24 at once | No OutOfMemoryError. Alone, the `coalesce` took 2.4 s and the grouped sample 1.7 s; the weighted sample was refused for memory. Of the 24, 18 succeeded, 4 were `RETRYABLE` and 2 were refused |
| Responses wait uncharged in a lane's queue | Not run again | [Another fix](../bugs/front/concurrent-reads-of-large-vertices-made-front-server-exit.md) bounds that queue at 8 MiB |
| A front server goes on after an OutOfMemoryError | Code read; a model that ran stress tests had caused 42 beside a checked load | It recovered each time, with no violation. An error that reaches the event loop exits the process. `ExitOnOutOfMemoryError` would let one query end the server |
| Two histories share a Raft epoch | Code read | It needs a second loss of every replica of a partition, a clock that was set back to the second of the first recovery, and then the return of an old disk |
| An idempotency key expires before 24 hours | Code read | It needs over 1,200 metadata elections in a day, or a clock that is 4% fast. Letting a new leader's timestamps stand still for the skipped 3 s would absorb most elections; that was not tried |
