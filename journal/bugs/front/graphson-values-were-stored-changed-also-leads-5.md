# GraphSON values were stored changed (also leads-5)

Found by two independent models, which tested the use of libraries and the leads of other testers.

**Symptom.** `g:Int64` 19.99 was stored as 19, `gx:Byte` 200 as -56, `g:Float` 1e60 as Infinity, and `g:Long` 5 as a string.
An `idempotencyKey` after a misplaced brace was ignored.

**Cause.** Jackson's lenient defaults, and TinkerPop's reading of every unknown type as a string.

**Fix.** [The new decoder](one-malformed-graphson-message-without-credentials-hung-lane.md) converts exactly or refuses. It also refuses trailing input,
repeated member names, unknown members of bytecode and malformed UUIDs.

**Cost.** Such requests now fail as `INVALID_REQUEST`.

**Test.** `GraphSonDecoderTest`.
