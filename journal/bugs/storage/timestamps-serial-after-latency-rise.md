# Timestamp rounds stayed serial after the links' latency had risen

Found by an independent model that tested the fix of the overload collapse. No release had the bug.

**Symptom.** After the one-way delay rose to 75 ms, the median read took 433 ms, against 317 ms on 0.2.0, until the metadata leader changed.

**Cause.** `TimestampClient` took any round that was 10 ms above the shortest ever for a queue at the leader.

**Fix.** The shortest round is measured anew after 30 s. The finder's script, whose delays last 5 to 8 s, was not rerun.

**Cost.** In an overload of over 30 s, rounds overlap again until they take a further 10 ms. Not measured.

**Test.** `TimestampClientTest.overlapsRoundsAgainAfterTheLatencyHasRisenForGood`.
