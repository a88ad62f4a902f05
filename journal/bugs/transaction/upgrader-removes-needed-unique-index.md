# The index upgrade ended a uniqueness that a schema change still needed

Found by the model that fixed `index repair`, from the code.

**Symptom.** In the simulator, a duplicate was accepted while a unique index was replaced by one with a wider label, if another index still had the key format of 0.1.0.

**Cause.** The upgrader removed every dropping index. Only `schema apply` kept one until its replacement was ready.

**Fix.** Both use the same condition. It costs nothing.

**Test.** `IndexUpgradeTest.keepsADroppingIndexUntilItsReplacementOnAllLabelsIsReady`.
