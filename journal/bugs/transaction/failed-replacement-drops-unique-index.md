# A failed replacement of a unique index left no index

**Found by** the model that fixed [the change of a unique index's label](unique-index-label-change.md); the test below reproduced it in the simulator.

**How it showed.** A unique index on all labels was to replace one with a label, and its build failed. Afterwards neither index existed.

**Cause.** The old index was already `dropping`, and only the running build kept it.

**Fix.** The schema change that removes the failed index makes the old one ready again. Writes maintain the postings and claims of a dropping index, so it
needs no build.

**Cost.** None for requests. To drop the old index after such a failure, apply a file that has neither.

**Tests.** `SchemaChangeTest.uniqueIndexSurvivesTheFailureOfItsReplacementOnAllLabels`, which failed before.
