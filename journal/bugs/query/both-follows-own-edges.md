# On the fallback, `both()` followed the edges that it had just caused

- **Found by:** an independent model that tested queries.
- **How it showed:** `V(a).as('a').both().addE(l).to('a')` linked each outgoing neighbor twice.
- **Cause:** The incoming list was opened after the writes for the outgoing one.
- **Fix:** Both lists open before the first result.
- **Cost:** None; they were already read together.
- **Test:** `QuerySemanticsTest`, cases "A step does not follow".
