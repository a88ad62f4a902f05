# The Python driver drops the days of a `timedelta`

Found by an independent model that tested the real Python driver, 3.7.4 and 3.8.1. **It is open.**

**Symptom.** `timedelta(days=30, hours=1)` is stored as `PT1H`.

**Cause.** The driver's GraphBinary writer sends the field `seconds`, which excludes the days.

**Why the server has no fix.** The request has the same bytes as one for `timedelta(hours=1)`. Refusing every duration from that driver
would break the programs whose durations are below a day.

**Test.** `KnownDriverIssuesTest.storesNoTimedeltaOfPythonWithoutItsDays` sends what the driver does, and is expected to fail. The source of 3.8.3 has the same fault.
