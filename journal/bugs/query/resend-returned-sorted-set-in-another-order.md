# A resend returned a sorted set in another order

Found by an independent model that checked request histories.

**Symptom.** A ranking from `select(keys)` came back in hash order, and a map entry that was a key came back as a map.

**Cause.** The stored results were read with TinkerPop's reader, which builds a `HashSet`. GraphBinary has no type for an
entry.

**Fix.** The reader keeps the order of sets, and the first response passes through the stored form too, so both are equal.

**Cost.** A write with a key encodes and decodes its results once more.

**Test.** `ProtocolTest.returnsTheSameOrderAndKeysToAResend`.
