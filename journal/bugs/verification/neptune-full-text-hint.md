# Neptune's full-text search silently found nothing

- **Found by:** the review of release 0.2.0; the manual listed it.
- **How it showed:** `has('street','Neptune#fts main')` returned no vertex and no error.
- **Cause:** The hint was an unused side effect, and the value an ordinary string.
- **Fix:** Both are refused, with a message that names `call('search')`. A label such as `a::b` stays an ordinary label.
- **Cost:** Comparing with such a string takes `eq()`.
- **Test:** `StepArgumentsTest.refusesAFullTextHint`.
