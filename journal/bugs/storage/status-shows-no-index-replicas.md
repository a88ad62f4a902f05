# `cluster status` showed no replicas for index nodes

- **Found by:** an independent model that followed the manual.
- **Cause:** The column counted only Raft replicas.
- **Fix:** For a running index node, it counts the shards that are placed there.
- **Test:** `StatusReportsTest`.
