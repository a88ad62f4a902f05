# Idle WebSockets retained all direct memory

Found by an independent model that tested the use of libraries.

**Symptom.** About 60 connections each sent a large request and the start of another. The front server exited with
`OutOfMemoryError`.

**Cause.** Netty's decoder keeps its buffer at full capacity until it is empty, and only the unread bytes were charged.

**Fix.** Once less than half of a buffer above 64 KiB is unread, the rest moves to a buffer of its own size.

**Cost.** One copy of that rest.

**Test.** `RequestFrameDecoderTest.releasesTheBufferOfALargeFrameWhileTheNextIsIncomplete`.
