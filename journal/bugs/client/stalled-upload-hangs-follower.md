# A stalled upload hung the follower

**Found by** a model that tested release 0.4.0.

**How it showed.** A server stopped reading one PUT of 9 MB, and `backup follow` neither wrote nor reported anything (libraries-6).

**Cause.** `HttpURLConnection` has no write timeout.

**Fix.** The SDK's Netty client, with 30 s for each 64 KiB of a body.

**Cost.** Two more libraries.

**Tests.** `S3DirectoryTest.repeatsAnUploadThatTheServerStopsReading`.
