# Different vertex properties had one id

- **Found by:** an independent model that tested queries.
- **How it showed:** `properties().order()` returned one value in place of another, and `drop()` by id or of an earlier property removed a value that
  should stay.
- **Cause:** An id is a hash of vertex, key and index. It repeated when `load` appended at the index of a value that had moved, when a request
  replaced a value that it still held, and for vertex `'EUR'` with key `'USD'` and the reverse.
- **Fix:** A derived id skips those of the earlier values, which also corrects stored data. A value that replaces one which the request may hold gets
  a generated id. Properties of different vertices are never equal.
- **Other options:** A new hash, or one that includes the value, would have changed every id that clients have saved.
- **Cost:** `id()` is still the same for vertex `'EUR'` with key `'USD'` and the reverse. Across requests, a value that replaces another can still have its id.
- **Test:** `QuerySemanticsTest.givesALoadedValueAnotherIdThanOneThatMoved`, and its cases "Different vertex properties".
