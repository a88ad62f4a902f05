# Expiry deleted elements whose number was no time, and ignored others in silence (known-L1, known-S7)

**Found by** an independent model that reviewed the project's records.

**How it showed.** A rule of 30 days at once deleted sessions whose time was 0, -1, `20270109` or a count of days. Microseconds and strings never
expired, and nothing said so.

**Cause.** Every finite number counted as epoch seconds or milliseconds, so these were times in or before the 1970s.

**Fix.** A number is a time only as seconds or milliseconds of the years 2001 to 2286. A leader remembers, per rule, one key at which its scan met
another value, and forgets it when a later pass finds none there. `cluster status` asks the leaders, once the upgrade is finalized. A front server
now also tests each edge itself, since a storage node of 0.2.0 still reports such edges.

**Cost.** A real numeric time before September 2001 no longer expires; a date does. With rules, `cluster status` makes one more call per partition.

**Tests.** `ExpiryPredicatesTest.numberThatIsNoPlausibleTimeNeverExpires`, which failed before, and `ExpiryTest.removesExactlyTheExpiredElements`.
Both classes had used small numbers as old times, and now use times from 2001 on.
