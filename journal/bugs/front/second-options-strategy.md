# A second `OptionsStrategy` discarded the idempotency key

Found by an independent model that tested the fixes for the drivers. Release 0.2.0 has it too.

**Symptom.** A Go write with its key in one `WithStrategies()` call and a timeout in the next was sent three times, and added three edges.
So did Python and scripts.

**Cause.** The decoders and the parser called `Bytecode.addSource`, which removes an earlier strategy of the same class.

**Fix.** `SourceInstructions.appendSource` keeps every instruction, and the options are merged. Of other strategies, the last still applies.

**Cost.** None.

**Test.** `RepeatedStrategyTest`.
