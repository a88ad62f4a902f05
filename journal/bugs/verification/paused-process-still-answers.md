# A process that a test had paused still answered

`AbandonedResponseTest.endsNoRequestWithTheResponseToOneThatWaitedForAPausedServer` failed once in CI, at a load average of 120: a request got the previous response.

I first suspected `PauseDetector`, whose recovery lasts only 1 s. But the test sent its request as soon as `kill -s STOP` had returned, and Linux stops a
process only once one of its threads has run to handle the signal. On the same host and at the same load, a two-threaded echo server on four cores still had a running thread after
37 of 300 such signals, and answered 19 requests. A server that answers at once was not paused, so the test's precondition did not hold. The failed run itself left no evidence beyond its assertion.

Four tests had their own copy of the `kill` command. They now share `ProcessSignals.pauseProcess`, which waits until every thread has stopped, as the fault runner did before it copied a disk.
No assertion or timeout changed.
