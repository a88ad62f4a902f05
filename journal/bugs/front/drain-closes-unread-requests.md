# A stopping front server closed connections whose request it had not read

**Found by** the release check. The reproduction of [the resets behind HAProxy](reset-on-stop.md) failed in 1 of 16 and 1 of 18 stops on a busy host, and at a low
scheduling priority in 6 of 11.

**How it showed.** One to eight HTTP requests got a closed connection, although HAProxy had seen the stop in time.

**Cause.** Both idle times were measured by the clock alone. A lane that was stalled, as by the first requests of a cold JVM, reads nothing and accepts nothing. After the stall, the
drain took a connection with an unread request for idle, and could close the port with connections in its queue.

**Fix.** The idle time of the port counts only up to a poll of the first lane, and a connection is first tested one tick after the drain has begun.

**Test.** `StalledLaneDrainTest`. One of its two cases failed before the fix; the other passed either way. At the low priority, the reproduction then passed in 18 of 18 stops.

**Cost.** A stop takes about 30 ms longer, and waits for a stalled first lane.
