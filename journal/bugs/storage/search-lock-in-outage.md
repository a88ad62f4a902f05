# An undecided searching write blocked matching inserts in all healthy partitions

Found by an independent model that rechecked the [phantom fix](../transaction/write-did-not-conflict-with-one-that-added-result.md), which had caused it.

- **Symptom.** While two of five storage nodes were down, 0 of 48 plain inserts succeeded.
- **Cause.** Every leader kept the search locked until the decision, which needs the vote of every partition.
- **Fix.** No leader prepares a searching write more than 2.4 s of timestamps after its attempt. A write above that bound is serialized after
  it whatever the outcome, and ignores the lock. Only timestamps are compared, so no clock can make that wrong.
- **Rejected.** Not preparing at an unreachable partition, which would leave the commits that are under way.
- **Cost.** One more timestamp request per searching write, and a retry if timestamps jump during its commit.
- **Test.** `PhantomTest.undecidedSearchAdmitsMatchesOnceItCanOnlyCommitBelowThem`.
