# The change feed garbled the keys of maps

Found by a model tester (0.4.0-libraries-12), and known in part as K28.

- **How it showed:** Binary keys became `java.nio.HeapByteBuffer[...]`, dates lost their milliseconds, and the keys `1` and `'1'` gave a repeated JSON member.
- **Cause:** `ChangeLines` named each member with `String.valueOf`.
- **Fix:** A key has the form of such a value. A map whose names would repeat, or that has a collection as a key, is an array of pairs. JSON text as a name was rejected, since its escapes double at each level of nesting.
- **Cost:** Readers see a new form for those maps. Maps with string keys are unchanged.
- **Tests:** `ChangeLinesTest.formatsEveryTypeOfValue` and `keepsBothOfTwoKeysWithOneText`.
