# JavaScript's binary values were stored as maps

Found by a model tester of this release's changes.

- **How it showed:** `Buffer.from([1, 200])` over GraphSON was stored as `{type: 'Buffer', data: [1, 200]}`, and a `Uint8Array` as `{'0': 1, '1': 200}`.
- **Cause:** The driver sends an object without a serializer as the map of its fields, and `DriverArgumentCheck` did not know these two.
- **Fix:** It refuses both forms. At first only bytes were refused, so an `Int8Array` was refused or stored depending on its values (t-front-2). Now any numbers are.
  **Still open:** an `ArrayBuffer`, a `DataView`, an empty typed array, a `Promise`, a `URL` or an `Error` over GraphBinary 3.8 has the bytes of an empty map, which is a valid value
  (`KnownDriverIssuesTest.refusesAnArrayBufferOfJavaScript`, expected to fail). Refusing it would leave that driver no way to send an empty map.
- **Cost:** A plain object from 0, 1, ... to numbers must be sent as a `Map`.
- **Test:** `DriverArgumentCheckTest.refusesTheMapsThatJavaScriptSendsForBinaryValues`.
