# `query` failed after a committed write

**Found by** an independent model that checked the settings of libraries.

**How it showed.** A result with a map key above 50,000 characters or a number above 1,000 digits gave exit status 1.

**Cause.** Jackson's default limits applied to responses.

**Fix.** Responses are parsed without limits on names, numbers and strings. Requests keep them.

**Cost.** None.

**Tests.** `AdminClientTest.readsLongMapKeysAndNumbers`, which failed before.
