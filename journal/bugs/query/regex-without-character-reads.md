# A regular expression that read no characters never stopped

- **Found by:** an independent model that tested the use of libraries.
- **How it showed:** `regex('(|)(|)...(?!)')` kept a carrier thread after its timeout, and one per processor blocked all fallback queries.
- **Cause:** The match was interrupted only when it read a character, which empty alternatives, anchors and back references need not do.
- **Fix:** An empty lookahead is inserted before each such part. With transparent bounds it asks the input for its length, and that call yields and
  checks for an interrupt.
- **Other options:** A linear-time engine would lack the lookarounds and back references that queries may already use.
- **Cost:** One call per group or anchor that a match passes. More than 10 million required repetitions are refused.
- **Test:** `InterruptibleRegexTest`.
