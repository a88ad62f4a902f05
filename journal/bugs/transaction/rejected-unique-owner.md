# A property that ruled out the owner of a unique value was not validated

Found by an independent model that tested indexes.

- **Symptom.** Two requests each froze an account unless its partner, found by email, was frozen. Both did so in 52 of 60 pairs.
- **Cause.** The search registered the claim and its hits, but not the keys by which it rejected the claim's owner.
- **Fix.** It registers the tested keys of every vertex that it evaluates by itself: owners, and vertices that the transaction has written.
  A load had the same gap, and now registers the keys that it found equal, too.
- **Cost.** A rejected owner's partition becomes a participant.
- **Test.** `ConcurrentUpsertTest.commitFailsIfAnotherWriteChangesTheResultOfASearch`; the simulator catches `phantom-skip-rejected-candidates`.
