# More index shards for added nodes

## Problem

The shard count was fixed at creation, so eight index nodes in a cluster that began with two were eight replicas that each applied
every update and stored every posting.

## Options

| Option | Result |
| --- | --- |
| Move one partition at a time between shards | Rejected. Postings name no partition, so the source must filter or rescan all of its postings, and a search must know which shard had the partition at its snapshot |
| Build a complete second set of shards with the existing rebuild, and switch in one change of the map | Chosen. A search uses one set throughout. It costs one scan of storage per new replica, and disk space for both sets meanwhile |

The build starts only when the map has been unchanged for a quarter of the rebuild delay, so that nodes that are added together
cause one build. The old set stays for the same time; a search that outlasts it restarts at a new snapshot.

Two hazards were found by reading. Storage trimmed its intent log by node name, but a node now follows a partition for two shards.
And an abandoned build frees its ids, so a node compares a stored shard's partitions before it opens it.

## On real processes

`bin/fault-run --scenario index_growth --front 2 --storage 3 --index 2 --no-proxies --bench-edges 500000 --bench-rate 2000` added six nodes
and switched to four shards in 50 s, with no violation in 22,103 operations. Six partitions don't divide by four, so two shards have
49,000 postings and two have 24,000. The host was oversubscribed and the nodes cold, and 7% of the operations were refused as overload.
