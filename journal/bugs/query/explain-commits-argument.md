# `explain()` committed the write in an argument

- **Found by:** the model that tested clients during the work on 0.5.0.
- **How it showed:** `g.inject(g.addV().next()).explain()` added a vertex.
- **Cause:** An argument statement runs while its statement is parsed. Only the `explain` command checked for that, and not the terminal method.
- **Fix:** A statement that ends with `explain()` is refused if one of its arguments has an effect.
- **Cost:** None.
- **Test:** `ScriptParserTest.refusesWithReason`.
