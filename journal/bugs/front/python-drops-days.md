# The Python driver drops the days of a `timedelta`

Found by an independent model that tested the real Python driver, 3.7.4 and 3.8.1.

**Symptom.** `timedelta(days=30, hours=1)` was stored as `PT1H`.

**Cause.** The driver's GraphBinary writer sends the field `seconds`, which excludes the days. The source of 3.8.3 has the same fault.

**Fix.** The request has the same bytes as one for `timedelta(hours=1)`, so `DriverArgumentCheck` refuses every duration that this driver sends over GraphBinary, and
names `total_seconds()` and GraphSON. The check now also visits the value of `Cardinality.single(value)`, which it had skipped for every driver.

**Cost.** Programs whose durations are below a day must change. Release 0.3.0 left the bug open for their sake, and so stored wrong values for all others.

**Test.** `DriverArgumentCheckTest.refusesADurationOfPythonOnlyOverGraphBinary` failed before. It replaces an expected failure of `KnownDriverIssuesTest`.
