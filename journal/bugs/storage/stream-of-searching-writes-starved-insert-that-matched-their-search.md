# A stream of searching writes starved an insert that matched their search

Found by an independent model that rechecked the [phantom fix](../transaction/write-did-not-conflict-with-one-that-added-result.md), which had caused it.

- **Symptom.** Flagging a card took up to 30 s, or failed, beside payments that searched for flagged cards.
- **Cause.** Search locks are shared, and new ones were granted while the insert waited. With several participants it did not even wait.
- **Fix.** While the insert waits, the leader refuses searches that it matches. At first, writes without a search also preceded all with one in wait-die; that
  [starved those](starved-searching-write.md), so the insert now keeps its age over several prepares instead.
- **Cost.** Those searching writes are retried; the insert's commit would have invalidated them anyway.
- **Test.** `SearchIsolationTest.waitingMatchKeepsNewSearchesOut`.
