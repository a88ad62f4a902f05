# A label or key with an unpaired surrogate matched another name

- **Found by:** the review of release 0.2.0.
- **How it showed:** `hasLabel('x\ud800')` found the vertices labeled `x?`.
- **Cause:** UTF-8 encoding replaces the surrogate by `?`, and only writes checked their names.
- **Fix:** The check of a request refuses every such string.
- **Cost:** One pass over each string of a request.
- **Test:** `StepArgumentsTest.refusesAnUnpairedSurrogateInAName`.
