# One small GraphSON message without credentials exhausted the heap

Found by an independent model that tested the clients.

**Symptom.** A 3 KB message with `within(BulkSet{"a": 10,000,000})` raised the peak memory by over 400 MiB and delayed other
clients by seconds.

**Cause.** GraphBinary refused a `BulkSet`, but GraphSON did not, and creating the predicate copied its expanded items,
before the login.

**Fix.** The same as for [the hang](one-malformed-graphson-message-without-credentials-hung-lane.md): no query is decoded before the login, and `g:BulkSet`
is no request type.

**Cost.** GraphSON requests can no longer contain `g:BulkSet`, `g:Traverser`, `g:Tree` or metrics.

**Test.** `GraphSonDecoderTest.refusesAValueAndNamesItsType`.

An independent model that tested the stock drivers found that this refuses `within()` of a `cap()` result from Java over GraphSON, which 0.2.0 ran. It stays: the decoder
creates a value before it knows the predicate around it, and nested bulks would multiply any bound per set.
