# Reads whose cost does not grow with delay

## Problem

A read took the newest state and undid every later change of its vertex. Hot accounts are written constantly, so each
millisecond of delay made their reads slower, which added delay. In release 0.1.0, with 1,000 payments above the snapshot,
`has('flagged', true)` cost 48 to 94 us instead of 0.3 to 1.1, and `out(LINKS).limit(20)` 51 to 75 us instead of 0.5 to 0.8.
The payments changed neither result.

## Options

| Option | Verdict |
| --- | --- |
| A timestamp in each cached list | Exact, but 8 bytes per list, where the mean incoming head has 45 |
| Chains per property for rows | Not needed: fields already carry their versions |
| **Maxima in fixed tables, and a second chain per label** | Chosen. A collision only sends a read to the chain. It costs 16 bytes per change and 320 KiB per replica |

A row is the result if no vertex of its bucket was created or dropped, and no property removed, above the snapshot, and if
no field that the query uses is newer. A head is the result if no edge of its bucket was removed, and no edge was added
within the head, above the snapshot. Validating a vertex's existence, which every payment does, uses the first table too.

Two rules are easy to miss, and each has a deliberate bug. The tables hold maxima, because commits apply out of order. Loading
a head raises its timestamp to that of the label's whole chain, because it may now hold an edge that was added past the old head.

## Result

`HotKeyCostTest` counts visited records with 1,000 commits above the snapshot: none for the filter, the label, the first 20
links and the two validations. The time was not measured again.

A read whose result does change, such as a window of the newest payments, still undoes each newer change of its label. Above
1,024 of them it runs off the loop.
