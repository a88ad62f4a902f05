# The release check of 0.4.0: upgrades and old bugs

An independent model that wrote none of the release ran these checks on 18 cores, which other tests shared at load averages of 50 to 180. So no time below measures the product.
Unless a row says otherwise, each ran once on 8c5123ee. The pacing of splits and the fixes of a view's addresses and of its notice to decommissioned nodes came later.

## Upgrades

| Check | Result |
| --- | --- |
| `bin/fault-run --upgrade-from` the real 2bbef676, with TLS, the default warm-up, 7 nodes and 100,000 edges | Passes. 21 restarts forward, back and forward, then the finalization: 341,847 operations without a violation. A second round with 8 faults has 72,724 more. Both backups restore, and `bench run` has no wrong answer |
| `verification/black-box/run.py --upgrade-from`, on 7e9a4ad0, with 8 workloads. Then a power cut of all nodes, a kill and three splits | Clean, with 59,827 successful requests |
| `StoredDataTest`, 11 cases | 9 pass. The cluster of 0.4.0 never became ready, which was [a bug](../bugs/storage/late-response-loses-address.md). On that of 0.1.0, `graph verify` could not read one of 18 replicas in 30 s, and found no difference in the rest; the [final check](final-check-0.4.0.md#the-replica-that-graph-verify-could-not-read) infers its cause |
| The same after the first fix | 10 pass. The cluster of 0.2.0 timed out, probably by that bug's second path |
| Its five data directories after the second fix | Pass. So do 200 fresh simulator seeds with the first fix, and 100 with both |
| The changelog, against the subjects of 329 commits and the differences of the options, metrics and operator pages | One step was incomplete: 0.3.0 does not know `--auto-split`, so it cannot be set before the upgrade |

The stored data of 0.4.0 has 0.7 MB. It adds two splits, the change feed, a followed backup, composite and edge indexes, a session's claim and a deactivated voter. The feed's retention and the erasure period
are 20,000 days, or the first start after a day would discard the feed. The logged writes took 100 s, so a checkpoint has flushed most of them. The data has no unfinished split and no kill during writes.

## Old bugs

| Check | Result |
| --- | --- |
| The finders' 155 reproductions | **77 did not run**, for lack of time: all 48 outages, 21 of 23 promises, and `stress-6`, `membership-4` to `-6`, and `upgrade-1`, `-2`, `-4` and `-7`. Of the 78 that ran, 11 of them on 7e9a4ad0, 77 pass. `queries-3` puts a property id into a script without quotes, and those [are now strings](../decisions/vertex-property-ids-are-strings.md); a copy that quotes it passes |
| The seven reproductions of class A, and `front_follows_decommissioned_nodes.py` | Pass |
| The tests that class A names, with the first fix | Pass in `ReturnedElementTest`, `SessionBindingTest` and `KnownQueryIssuesTest`. Four were replaced: the aggregated empty map is a case of `JavaScriptEmptyMapTest`, Python's `timedelta` and Go's byte are refusals in `DriverArgumentCheckTest`, and the [restarted majority](../decisions/deferred-resume.md) is in `RestartedMetadataMajorityTest`. Those pass too |
| `demo` | Exits with 0 |
| `bench run` on 2 million edges, 45 s at 1,000 per second with 2,000 final checks | No wrong answer. 322 of 45,000 requests were refused as overloaded, and the latency limits were missed |
| The known issues, the limits, and a search of the manual for the fixed symptoms | No fixed bug is listed |
