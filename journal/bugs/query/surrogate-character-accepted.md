# A character that is a lone surrogate was accepted

- **Found by:** the model that tested clients during the work on 0.5.0.
- **How it showed:** A keyed resend of its write returned `?`.
- **Cause:** `BytecodeNormalizer` checked only strings.
- **Fix:** It checks characters too.
- **Cost:** None.
- **Test:** `ScriptParserTest.refusesACharacterThatIsASurrogate`.
