# A write that was sent long into an outage locked a healthy vertex

Found by the model tester `history` (find 3) on release 0.4.0. Release 0.3.0 did not have it.

## Symptom

A payment from a buyer in a lost partition to a healthy seller ended as `UNKNOWN_OUTCOME:`, and reads of the seller's edges failed until the outage ended.

## Cause

The coordinator refuses a prepare with several participants while one is known to be leaderless, which held for only 100 ms after a failed call. After that, the prepare itself was the probe. Before assumed vertices, the read of the buyer had failed first.

## Fix

Once calls have found no leader, a prepare with several participants first asks for one with `routing.getLeaderTerm`, however old that knowledge is. A witness is not chosen among such partitions.
Refusing at once instead would fail a `g.tx()` on a healthy cluster whose front server was idle since an election.

Cost: one round trip for the first commits after such failures. A front server that has not called the partition since the outage began still sends one prepare that cannot be decided; only a probe before every commit would avoid that.

## Test

`BatchEquivalenceTest.writeToAPartitionThatWasLostLongAgoLocksNoHealthyVertex`.
