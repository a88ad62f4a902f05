# A strategy option with the value null was refused

- **Found by:** an independent model that rechecked the query fixes.
- **How it showed:** `checkAdjacentVertices: null` failed with the text of an internal exception.
- **Cause:** The configuration without interpolation kept null entries, which the earlier one omitted.
- **Fix:** They are omitted again.
- **Cost:** None.
- **Test:** `QuerySemanticsTest`, case "An option with the value null".
