# Input that was ignored, and changes without consent

## A used idempotency key on a different write

The claim needs a digest of the write that survives a resend.

| Digest of | Fails when |
| --- | --- |
| The request's bytes | The request id, the serializer or the order of a map differs |
| The parsed statements, with canonical values | A script calls `datetime()` or `UUID()`, which the parser evaluates, or has a traversal as an argument |
| A script's text and bindings | The resend is bytecode, or is formatted differently |

The claim stores the last two, and one match suffices. The first plan had only the statements; reading the parser showed
the exception. A key of release 0.1.0 has no digest and matches any write, since refusing a true resend would tell the client
that nothing was applied.

## Keys that expired early

Each grant added one step on top of the elapsed time: 24 hours ended after 22.8 at 100,000 grants a second. A timestamp is
now the greater of the clock and the last timestamp plus one step, which also absorbs the jump past a new partition leader's
lease. The jump of up to 3 s at a metadata election cannot be absorbed, because the new leader does not know how much of the
reservation was used. Keys are kept for 25 hours of timestamps, which covers 1,200 elections a day.

## Unknown options

Refusing every unknown name failed one scenario of TinkerPop's suite, a read with `OptionsStrategy(myVar: 'myValue')`, and
most drivers send `g.with()` as that strategy. Refusing only near misses would let `dedupeKey` apply a write twice. So a write
refuses every unknown name, and a read ignores one that resembles no option if it comes in that strategy.

## An index on an edge label

Storage has no list of labels, and a full scan of 15 billion edges per schema change is too slow. `schema apply` therefore
examines up to 1 million vertices and edges. That cannot help when the schema comes first, which is the usual order.

| Option for edges that come later | Verdict |
| --- | --- |
| Refuse an index whose label has an edge order | Refuses a valid schema in which vertices and edges share a label |
| Refuse every edge with the index's label | The same, for writes |
| Enforce uniqueness on edges | A new feature, with a backfill; supplied edge ids already give it |
| **Refuse an edge with a unique index's label and property while no vertex has them** | Chosen. Only such edges cause a read, once per lane. A restore is exempt |

## `cluster start` on an existing directory

Replacing the stored node options with the given ones would drop `--users` when someone passes only `--lanes`, so they merge
by name. If the nodes fail to start with the new options, the old ones are stored again; otherwise a misspelled option could
not be removed by the command.
