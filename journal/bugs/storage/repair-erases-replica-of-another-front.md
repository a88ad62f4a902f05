# `index repair` erased the only replica that another front server reached

Found in a review of [an earlier fix](repair-erases-isolated-replica.md), by reading.

**Symptom.** A front server was cut off from one replica of a shard. `index repair` through another front server rebuilt the second replica, so the first front
server had no replica to search until the rebuild ended. No answer was wrong.

**Cause.** Only the front server that ran the repair checked that another replica serves.

**Fix.** The repair also reads the failing links from the heartbeats of the other front servers. It keeps a serving replica if one of them reaches no other.

**Cost.** Heartbeats lag by a few seconds, so a repair just after a link has recovered can be refused, and one just after a link has failed is not. Two repairs
that run at once are still not coordinated.

**Test.** `IndexRepairTest.keepsReplicaWhileAnotherFrontServerReachesOnlyIt`.
