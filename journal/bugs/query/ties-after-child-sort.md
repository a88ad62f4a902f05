# A sort inside `where()` made the ties of a later sort depend on the index

- **Found by:** an independent model that tested queries.
- **How it showed:** The same page had other vertices with an index than without.
- **Cause:** Any sort in a child traversal counted as an order of the parent's traversers, so the later sort was stable instead of getting a tie
  breaker.
- **Fix:** Only a child whose results the parent emits, several per input, defines an order.
- **Cost:** None.
- **Test:** `QuerySemanticsTest`, cases "A sort in a condition".
