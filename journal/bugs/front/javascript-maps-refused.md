# Correct maps of JavaScript were refused

- **Found by:** an independent model that tested the stock drivers against 0.2.0, which ran these requests.
- **How it showed:** A row `{value: '5551234'}` was refused as `toLong()`. So was an upsert over rows `[match, onCreate, onMatch]` whose last map was empty.
- **Cause:** The [checks for lost values](arguments-sent-as-maps.md) took any such map for `toLong()`, and `limit(local, 1)` to pass a whole list.
- **Fix:** Over GraphSON, the drivers 3.7.4 and 3.8.1 send `toLong()` as a map only inside a plain object, so only a map inside another one is refused. `LiteralFlow` applies local ranges.
- **Open:** Over GraphBinary, and inside another map, the two have the same bytes. `DriverArgumentCheckTest.acceptsARowOfJavaScriptWithOnlyDigitsUnderTheKeyValue` is expected to fail.
- **Test:** `JavaScriptSetCheckTest`, and `DriverArgumentCheckTest.refusesTheMapOfALongOutsideAnotherMapOnlyOverGraphBinary`. That test took over two cases which
  expected the refusal over GraphSON, where the driver never sends them.
