# The topic had a gap at a record that the broker refused, and a proxy's 408 or 429 failed the task

**Found by** a model that tested release 0.4.0.

**How it showed.** Without exactly-once, later records reached the topic after a line above `max.message.bytes` (libraries-9). One 408 or 429 of a load balancer failed the task (libraries-10).

**Cause.** The broker's refusal is asynchronous. Every status below 500 was final.

**Fix.** A poll ends at a line of 1,000,000 bytes, and the next record waits for its `commitRecord`. A topic whose limit is below that can still get the gap. 408 and 429 are retried.

**Cost.** One acknowledgement per large line; with exactly-once, one Kafka transaction.

**Tests.** `FeedTaskTest`.
