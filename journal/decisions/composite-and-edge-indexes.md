# Composite and edge indexes

## Problem

`g.E().has('paid', 'created_at', t)` was refused after a million edges, so a payment could not be found by its processor's reference. A search for a country and ten days
read 39,653 keys for 383 results, and no pair of properties could be unique.

## Result

One run after `bench load --edges 20000000`, with one node of each role and no replication, on an overloaded host. Each row is the gain of one index by itself.

| Search | Key reads before | Now |
| --- | --- | --- |
| `E().has('paid', 'created_at', t)`, without and with a match | Refused | 0; 1 |
| A range of that key with 26 results | Not run | 26 |
| The newest 10 payments of the graph | Not run | 11 |
| A flag and a range of time with 191 results | Not run | 191 |

Building both indexes, with 14.9 million postings, took 38 s. `index verify` of all 20.3 million took 24 s. The cost of an edge index to a write was not measured.

## Design

No alternative was built, so the verdicts are arguments, except where a deliberate bug is named.

| Question | Option | Verdict |
| --- | --- | --- |
| Code | A second kind of index beside the first | Rejected: the intent log, pulls, builds, verification and repair would exist twice |
| | One definition with an element type and a list of properties | Chosen. An edge passes through that code as a record whose id is its encoded key |
| Writes of different components | Blind, as for other properties | Wrong. They can apply out of timestamp order, so a snapshot between them has a combination that never had a posting (`composite-write-blindly`) |
| | Each validates all components | Chosen. It costs a read of the vertex, and a retry where two meet |
| An absent component | No posting | Rejected: a search by a prefix would miss the vertex |
| | A tag for it, and no claim | Chosen. Only a vertex without the first component has no posting |
| Several values of a component | A posting per combination | Rejected: the product is unbounded. Such a write is refused |
| The posting of an edge | Its id | Rejected: a supplied id would need a read of its claim first |
| | Its key, derived by the outgoing half | Chosen. A candidate is one seek for its pair of vertices |
| Unique edge indexes | | Not built. A supplied id already makes an edge unique |

## What went wrong

- **Every `schema apply` with an index failed on real processes.** The server refuses a request that omits a component of a record, and the JSON form of an index had gained optional ones. The simulator
  sends no JSON, and the format test used a mapper without that option. `CompositeAndEdgeCommandsTest` now runs the commands.
- **A sort with a limit returned other ties than without the index,** on the executor and on the fallback. An index on `(tier, zone)` lists equal tiers by zone, and both paths stopped as if it listed them by id. The
  differential tests compare only the sort values or add a tie-breaker, so 110,000 queries missed it; reading the code behind the promise of a fixed order found it. The executor now reads all ties of its last result, and the fallback
  takes no order from such an index.
- **Two of 14 differential seeds differed, by a fault of the generator.** Its `mergeE()` failed on both sides for a missing endpoint, and TinkerGraph kept the updates of the earlier rows. It now creates the endpoints.
- **Streams in the planner** added 600 bytes to every search by one index, which `RecordedCostsTest` showed.

## Verification

800 fresh simulator seeds pass: 400 from 4200001, and 400 from 4210001 with the count of edges. Seeds from 1 catch each of the eight deliberate bugs: seven by seed 13, and the blind write of a component only with seed 225, so
`CompositeAndEdgeIndexTest` also scripts that conflict.

After the fixes, 103,470 differential queries agree with TinkerGraph with indexes (13 seeds from 42101, 40 reads per round), and as many without any (from 42201). The Gherkin suite passes 1,979 of 2,011 scenarios, as before.
