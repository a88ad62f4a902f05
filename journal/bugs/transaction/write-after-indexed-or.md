# A write after an indexed `or()` ran twice for some vertices and skipped others

Also reported as index-5, by independent models that tested queries and indexes.

- **Symptom.** 74 of 1,000 accounts were charged twice; in another form 232 were skipped.
- **Cause.** A hit was dropped as a repetition if it matched an earlier alternative, but later pages carry the request's own writes.
- **Fix.** A write transaction remembers the ids that the search has emitted. A hit that its writes moved from one alternative to
  another is kept, because it is tested against all of them.
- **Cost.** One set entry per hit, in write transactions only.
- **Test.** `SearchInWriteTest`.
