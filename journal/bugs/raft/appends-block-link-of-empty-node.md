# Appends blocked the link of a node that had returned empty

Found by `bin/fault-run --scenario slow_rebuild`.

**Symptom.** On a link of 2 Mbit/s, an emptied node completed no handshake for 170 s, and counted as failed. Only then did its rebuild begin.

**Cause.** Leaders kept streaming entries to a follower that had been silent for seconds, up to 8 MiB for each group. The node had no cluster map yet, so it dropped them
without a rejection, and the map waited behind them.

**Fix.** A follower that has not responded for 0.8 s gets only heartbeats until it does, and then its backlog at the pace of a repair.

**Cost.** After a pause, a follower gets its backlog one round trip later.

**Test.** `ReplicaRepairTest.sendsNoEntriesToAFollowerThatIsSilent`.
