# Duplicates could commit while a unique index on all labels replaced one with a label

**Found by** an independent model that reviewed the code; the test below reproduced it in the simulator.

**How it showed.** Between the removal of the old index and the end of the backfill, a second vertex could take a value.

**Cause.** A dropped unique index was removed before any building one advanced.

**Fix.** It stays `dropping`, and so enforced, while a unique index on the same property with a wider or narrower label builds. For a build that fails,
see [the later fix](failed-replacement-drops-unique-index.md).

**Cost.** Writes maintain both indexes for longer.

**Tests.** `SchemaChangeTest.valuesStayUniqueWhileAnIndexOnAllLabelsReplacesOneWithALabel`, which failed before.
