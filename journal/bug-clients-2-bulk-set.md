# One small GraphSON message without credentials exhausted the heap

Found by an independent model that tested the clients.

**Symptom.** A 3 KB message with `within(BulkSet{"a": 10,000,000})` raised the peak memory by over 400 MiB and delayed other
clients by seconds.

**Cause.** GraphBinary refused a `BulkSet`, but GraphSON did not, and creating the predicate copied its expanded items,
before the login.

**Fix.** The same as for [the hang](bug-libraries-2-graphson-hang.md): no query is decoded before the login, and `g:BulkSet`
is no request type.

**Cost.** GraphSON requests can no longer contain `g:BulkSet`, `g:Traverser`, `g:Tree` or metrics.

**Test.** `GraphSonDecoderTest.refusesAValueAndNamesItsType`.
