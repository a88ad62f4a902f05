# A front server that died during wide commits stopped the cluster

Found by an independent model that tested the core under faults.

- **Symptom.** With 360 partitions and writes of 1,000 vertices each, no write succeeded for minutes after one kill.
- **Cause.** Every participant fenced every other one, about 115,000 calls per transaction. Leaders lost their terms and began again.
- **Fix.** Of more than 16 participants, the first three fence all. The others ask those three, at most every 150 ms. With 720 partitions,
  the tester's script then found the keys writable after 0.8 s.
- **Cost.** Such a recovery can take 200 ms longer, and waits while none of the three has a leader.
- **Test.** `PhantomTest.recoversASearchingWriteWithALinearNumberOfFences`.
