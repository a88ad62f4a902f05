# A fallback query lost the rows after a merged traverser

Found by `QuerySemanticsTest` before release 0.4.0. No release has it.

**Symptom.** `g.withSack(1,sum).V('a1','a1','a3').barrier().property(list,'n',1).barrier().sack()` returned `[2, 2]` in place of `[2, 2, 1]`.

**Cause.** To make long chains of upserts linear, a `BudgetStep` of the root traversal remembered the end of its input. But a `RebulkStep` pauses
the input while it joins the copies of one traverser, and a `BudgetStep` between it and its `UnbulkStep` took that pause for the end.

**Fix.** A root traversal with a `RebulkStep` remembers no end, so a chain of upserts in it takes quadratic time as before.
