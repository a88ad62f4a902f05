# Transactions from every stock driver

## Problem

These drivers ran contended increments against 0.1.0: Python, Go and .NET 3.7.4 and 3.8.3, built from TinkerPop's tags;
Java 3.7.4 and 3.8.1; JavaScript 3.7.4 and 3.8.2.

| Driver | 0.1.0 | Now |
| --- | --- | --- |
| Python | 160 commits returned normally, and the counter was 61 to 78 | The counter equals the commits that returned |
| .NET, one thread | 0 of 600 committed | 600 of 600 |
| Java with reused connections | 54 of 400 refused for the limit of 64 sessions | None refused |

## Where a session lives

Lanes share no state, and a pool's connections land on several. A session therefore runs on the lane to which its user and
id hash. A shared map from session to first lane would save two hand-offs per request for most drivers, but needs
synchronized removal; it was not built.

## The claim

0.1.0 stored each session id for 24 hours. Freeing a session at its commit would then fail its next transaction, so the
claim now means "unfinished transaction", and the commit removes it. Two cheaper designs were rejected by argument:

| Design | Counterexample, on front servers A and B |
| --- | --- |
| Check the claim only when the transaction begins | Write at A, roll back at B, write and commit at A: the first write is applied |
| Also check it in the commit | Write at A, roll back at B, write at A, commit at B: an empty commit succeeds, and the second write is lost |

So every request reads the claim. A Python transaction of two writes had medians of 42.9, 35.1, 26.2 and 23.9 ms on 0.1.0,
and 27.2, 23.8, 21.5 and 21.3 ms now. That shows no gain: the host was loaded, and only the new cluster was warm. The new
protocol does strictly more work.

.NET behind `balance leastconn` over two front servers commits 0 of 600 and applies nothing; with `balance source`, 600.
Serving it there needs forwarding between front servers, or write sets in storage. Neither was built.

## Making Python raise

`commit()` ignores the commit's response, and any `GremlinServerError` from the `close` that follows.

| Response to the close | Result |
| --- | --- |
| A close frame | `RuntimeError` without the error's class. The application's later `connection.close()` raised "Event loop is closed" in every thread |
| An unknown constant of `T` | GraphBinary raised `r_e_t_r_y_a_b_l_e: ...`. **GraphSON raised nothing**, because its reader catches `KeyError` |
| An unknown `Direction`, or in GraphSON an invalid double, under a foreign request id | Raises with the server's message in 3.7.0, 3.7.4 and 3.8.3. Chosen |

The driver repeats the close in `connection.close()`. A queued second response lets that succeed after the server has closed
the socket. Until then the driver keeps the session: 50 failed commits held 200 descriptors and 50 threads. Any exception
from the close skips the driver's cleanup, so the server cannot prevent that. An unidentified client gets a closed connection.
