# A failed commit raises `KeyError` in Python, and leaks until the connection closes

Found by a model that read the project's records. It is not changed, because the server cannot do better.

The driver's `commit()` ignores the response to the commit, and catches `GremlinServerError` from the `close` that follows. So it either returns normally after a failed commit, or raises another
exception from that `close`, which skips its cleanup. [Three responses were tried](../../decisions/driver-sessions.md#making-python-raise).

A JavaScript driver without a user agent looks like a Python driver behind a proxy that removes it. A normal response to its `close` would let that one report a failed commit as applied, so its
connection closes instead. The [manual](../../../docs/drivers.md#transactions) has the remedy for both.

`KnownDriverIssuesTest.letsPythonFreeTheSessionOfAFailedCommit` is expected to fail.
