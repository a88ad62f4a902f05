# Open: JavaScript's `client.stream()` ends normally when its front server dies

Found by an independent model that tested the stock drivers.

**Symptom.** A stream ended after 1,024 of 250,000 results without an error, and so did a write that never ran.

**Cause.** When its socket closes, the driver ends each stream as it does after a last response.

**Fix.** None is possible in the server. A killed process sends nothing, and a streamed request has the same bytes as any
other, so it cannot be refused. The manual names the check that an application can make.

**Cost.** None.

**Test.** `verification/known-issues/truncated_stream.sh` runs the driver, and is expected to fail.
