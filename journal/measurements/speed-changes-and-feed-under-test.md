# The speed changes and the change feed under an independent test

An independent model that wrote none of the code read each change, and then tested unchanged node programs as separate processes on one host.
The load average was 80 to 135 on 32 cores, so the rates were low and no latency was judged. It found no lost write, and no wrong answer in a speed change that is on by default.

## Finds

| Find | Repeated | Control | Outcome |
| --- | --- | --- | --- |
| After a reboot of all nodes, a reader that compared cursors as the manual says stopped at 20 of 100 transactions | 2 of 2 | 100 without the reboot | Fixed in 450b7c01; 100 of 100 |
| `changes tail` exited if it was started while a partition had no leader | In 4 fault runs, and directed | One that already ran retried | Fixed in 450b7c01. It still exits if its first endpoint refuses the connection, as intended |
| A merge matched two vertices in place of one, after a lost JavaScript map, if a step had the missed key as its label or the match passed `order(local)` or `limit(local)` | 3 spellings | 0.3.0 refused them | Fixed in f7380973; all are refused |
| Two snapshot upserts both committed after two `skip()` steps, or after adding an edge to a `limit(2)` window | 32 races of one run | The other spellings | Fixed in 2dab32a8; none remains |
| A lost JavaScript map that is read by `select(values)` gives an incomplete match | On both GraphSON drivers | 0.3.0 refused it from release 3.7; GraphBinary is right | Fixed afterwards, without an independent check |
| With the front cache, and an order key whose values have several types, `limit()` without `order()` returns other edges than storage does | 4 of 4 runs | No difference with one type | **Open**, and documented |

## Histories under faults

Writers stored a token in each transaction, and each read was compared with an exact multi-version model. Further clients incremented two contended counters, and each increment
stored its result in a new vertex: the results had to be 1 to n in real-time order, with every acknowledged increment and no refused one.

Three readers followed the feed: `GET /changes` through random front servers and limits, `changes tail` with a SIGKILL every 5 to 25 s, and a final read from `earliest`.
They had to agree, and folding the lines had to give the model's state after each transaction. The checker reported an omitted, a repeated and a moved line when given each.

The faults were kills, SIGTERM, pauses, cut and slow links, empty and old disks, kills of a majority or all nodes, and schema changes; each run used a subset.
A run took 130 to 240 s, with two lanes and no warm-up. No run had a violation, and `graph verify` and `index verify` were clean after each.

| Build and settings | Faults | Reads | Writes | Increments | Feed lines |
| --- | --- | --- | --- | --- | --- |
| 633de662, before the speed changes | 19 | 2,377 | 1,629 | 2,246 | 3,402 |
| With the speed changes as they were before landing, and 80 counter clients | 32 | 6,968 | 3,952 | 13,291 | 11,110 |
| The same beside nodes of 0.3.0; each restart took either release | 24 | 10,849 | 6,137 | 12,200 | Off |
| The same with the front cache and reboots | 25 | 4,263 | 1,058 | 1,717 | 2,353 |
| 1f276899 with the front cache; two groups of clients each read the feed | 25 | 34,331 | 5,463 | 9,137 | 28,138 |
| 2dab32a8 with reboots of single nodes | 22 | 9,440 | 5,431 | 14,941 | 16,205 |
| 450b7c01 with 11 kills of a majority or all nodes, most as reboots | 14 | 6,848 | 5,851 | 11,896 | 16,638 |
| f0e10818 with the front cache | 18 | 26,222 | 4,554 | 7,755 | 11,752 |
| f0e10818 with neither the cache nor the feed | 20 | 8,899 | 3,743 | 10,238 | Off |
| 1f276899 with `--search-refresh` and 24 partitions | 26 | 2,277 | 973 | | Off |
| b7567d49 with that, the front cache and the feed, which nobody read | 29 | 8,352 | 4,608 | | |

The last two also had 1,736 and 10,204 successful searching requests, without a dependency cycle. The front servers of the last counted at least 5,364 refreshes.

`bench run` with the windowed mix sent 104,000 operations to 1f276899, with the default warm-up and 7 faults. No answer was wrong, and no write or traversal failed.
273 searches failed; the faults included stopping both index nodes.

## Comparisons

| Check | Count | Result |
| --- | --- | --- |
| Templates against 0.3.0. Each shape was sent 71 times or more as GraphBinary bytecode or script, and then with equal, extreme, null and other-typed values. Each write was followed by a dump of the graph | 27,039 requests of 1,085 shapes; 5,625 of them on 450b7c01 | 5 differences: two refusals of `Neptune#fts` and two of an unresolved merge endpoint, all deliberate, and the text of one error. The last run counted 11,557 requests that ran from a template, repetitions included |
| A reader's login, and none, on a write that another user had made a template | 201 | All refused |
| The feed's logins and `user`; removed users; expired, foreign and malformed cursors; a changed retention; 19 unusual transactions | | As documented. A label with a comma cannot be selected, and a map with the keys `1` and `'1'` gets a repeated JSON member |
| `count()` and `id()` with bulks, paths and sacks, against 0.3.0 | 466 results and 101 errors | No difference |
| Lists that grow and shrink across the sizes of the cache's chunks, against a model | 8,400 | No difference |
| A front server with the cache against one without | 20,052; 6,581 of them on f0e10818 | Only the order above |
| `export` and `backup create` on f0e10818, killed under writes and resumed, with and without the feed | 4 | All finished. The export and the feed after its cursor had each of 1,641 writes once |
| Former property ids in 13 spellings, as literals and bindings | 26 | All refused |
| One counter with 96 clients and three pauses of storage | 11,674 increments | Exact. 32 refusals, against 4 on 0.3.0; none as overloaded |
| Reproductions of earlier bugs, on b7567d49 | 40 | 38 pass. One passes once it quotes the property id, which is now a string. The other requires that a returned vertex is not validated, which was changed on purpose |

Counter clients that mixed in short timeouts and idempotency keys were often refused as overloaded under faults: 720 of 17,328 requests with a timeout of 8 s, some with only 6 queued. None was applied.

Seed 810 of `bin/simulate --lose-majority` failed on an unlanded commit that lacked 043d6147, because the feed's order did not explain a search. With that fix added, it passes.
The fix also adds reads, which change the schedule, so this does not prove the cause.

## Not tested

TLS, real power loss, full or slow disks, the stock Java, Go and .NET drivers, admission under overload, the placement changes, and the feed beside expiry, erasure or a lost majority.
The template requests came from the Python driver's serializer on a plain socket, without that driver's user agent.
