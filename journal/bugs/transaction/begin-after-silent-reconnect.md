# A repeated `begin()` after a silent reconnect committed a part of a transaction

- **Found by:** an independent model that tested the stock drivers.
- **How it showed:** Two scripts each began with `g.tx().begin()`, and the JavaScript driver reconnected between them. No request failed, and only the second was stored.
- **Cause:** A `begin()` replaced any failed transaction, also one whose end no response had reported. An idle timeout and an eviction had the same effect.
- **Fix:** The session forgets its token at such an end, so the next request fails even if it is a `begin()`.
- **Cost:** A client that does start over after a reconnect gets one `RETRYABLE`.
- **Test:** `TransactionSessionTest.reportsALostConnectionBeforeABeginReplacesItsTransaction`.
