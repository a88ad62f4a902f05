# JavaScript's binary values were stored as maps

Found by a model tester of this release's changes.

- **How it showed:** `Buffer.from([1, 200])` over GraphSON was stored as `{type: 'Buffer', data: [1, 200]}`, and a `Uint8Array` as `{'0': 1, '1': 200}`.
- **Cause:** The driver sends an object without a serializer as the map of its fields, and `DriverArgumentCheck` did not know these two.
- **Fix:** It refuses both forms. Other typed arrays with a value that is no byte are still stored as maps, with all their numbers: they equal ordinary histograms.
  A `Promise`, a `URL` or an `Error` over GraphBinary 3.8 equals an empty map, which is a valid value.
- **Cost:** A plain object from 0, 1, ... to numbers up to 255 must be sent as a `Map`.
- **Test:** `DriverArgumentCheckTest.refusesTheMapsThatJavaScriptSendsForBinaryValues`.
