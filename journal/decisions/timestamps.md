# Timestamps

## Problem

P6 says that a request sees every write acknowledged to any client before it began, and P7 says that no clock may
decide an answer. Stock Gremlin drivers carry no token from a write to the next read, and a load balancer sends the two
to different front servers. So the order has to come from the cluster, once per request, at 590,000 requests a second.

## How others order things

- JanusGraph orders writes by the wall clock of the server that sends them and holds a lock by sleeping 100 ms. Its
  index has no versions at all. In the comparison runs, two servers racing on 100 vertices left 22 to 26 of them wrong
  in the index, and 600 of 600 searches after an acknowledged write missed it.
- TAO's FlightTracker attaches a ticket of the user's recent writes to each read. That needs a client that carries it.
- TiKV has a central oracle, as here. Two of its async-commit defects were about timestamps: new leaders lacked the
  highest read timestamp (tikv #8468), and existence checks did not advance it (tikv #11315).
- Aerospike Graph serves read-only queries with eventual consistency.

## Options

| Option | Cost per request | Why not, or why |
| --- | --- | --- |
| Hybrid logical clocks with an uncertainty window | none | Right only while clock error is bounded: breaks P7 |
| Oracle under a clock lease | one message pair per batch | A paused leader answers after its lease: breaks P7 |
| Oracle that confirms its leadership itself (ReadIndex) | two sequential round trips | Right, but 4 ms of a 50 ms budget across machines |
| Front server asks all replicas at once | one round trip, 3 or 5 message pairs per batch | **Chosen** |

These were compared by reasoning about the promises, not by measurement: the first two are wrong, and the third costs
the same messages as the fourth plus a round trip.

## Details that were decided here

- **A timestamp counts microseconds of the leader's monotonic clock**, shifted by 12 bits. A plain counter was the first
  thought, but leases, the watermark, history retention and the expiry of idempotency keys all want "about n seconds
  ago", and a counter gives no such thing. The wall clock was rejected because one step forward of a year would expire
  every idempotency key at once and could never be undone. The clock sets only the pace; order comes from the log.
- **Reservations are 3 s long** and renewed at half. A new leader starts above the last one, so a failover advances
  time by at most 3 s, which shortens retention windows by as much. A longer reservation saves nothing that matters:
  it is one log entry per 1.5 s.
- **The cluster map travels only with a confirmed timestamp.** The first sketch had heartbeats return the map. A deposed
  leader would then hand an old map to a restarted storage node, which could delete a replica that it had been given
  since. With the map on the timestamp, a request also knows every schema change before its snapshot, for free.
- **At most two rounds are in flight per event loop.** With one, a request waits 1.5 round trips on average; without a
  limit, the metadata leader gets a message from every loop iteration of every front server.
- A recovering replica reports itself as inactive and confirms nothing. Otherwise an old disk reports an old term and
  confirms a deposed leader.
