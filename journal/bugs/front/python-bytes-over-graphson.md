# Python's `bytes` over GraphSON were stored as other bytes

- **Found by:** an independent model that tested the stock drivers against 0.2.0.
- **How it showed:** `property('token', b'user121')` returned `b'user120='`, and `has('token', b'user123')` found that vertex. 0.2.0 refused the write.
- **Cause:** The driver sends bytes as text without Base64. The new GraphSON decoder used the JDK's Base64 decoder, which accepts missing padding and drops spare bits.
- **Fix:** A `gx:ByteBuffer` is refused unless encoding its bytes gives its text again.
- **Cost:** Each binary value is encoded once more. Python's bytes that happen to be valid Base64 are stored decoded, as in 0.2.0, and return to Python over GraphSON unchanged.
- **Test:** `GraphSonDecoderTest.refusesAValueAndNamesItsType`.
