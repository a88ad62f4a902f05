# A proxy's 500 or 524 hid an unknown outcome

**Found by** an independent model that tested the core and the commands' leases.

**How it showed.** A proxy held the request of `vertex drop`, and responded with 408, 500 or 524. The command exited at once, without `UNKNOWN_OUTCOME:`. The proxy
then delivered the request within its lease, and the vertex was dropped.

**Cause.** `AdminClient` took only 502, 503 and 504 for the response of a proxy.

**Fix.** Every 5xx status and 408 without one of the product's error codes is an unknown outcome.

A second independent model found that the first fix missed such a response with a JSON content type and another body: parsing failed before the status was read.
A body that is no error object is now the message itself.

**Tests.** `AdminClientTest.reportsAnUnknownOutcomeForTheErrorOfAProxy` and `reportsAnUnknownOutcomeWhateverTheBodyOfAProxysJsonError`; seven of their eight cases failed before.

**Cost.** A job retries such a status until its retry timeout, where it used to stop at once.
