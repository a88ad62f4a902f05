# JSON member names stayed in a front server's heap

Found by an independent model that tested the use of libraries.

**Symptom.** After about 100 requests with a new map key of 1 MB each, requests failed with `OutOfMemoryError`, and then the
server exited.

**Cause.** The symbol table of a shared `JsonFactory` keeps up to 6,000 names of any length.

**Fix.** Each request has its own factory, which does not intern names.

**Cost.** One small table per JSON request; not measured.

**Test.** `GraphSonDecoderTest.retainsNoMemberNameAcrossRequests`.
