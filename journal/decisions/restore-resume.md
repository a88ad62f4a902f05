# Resuming a restore, and keeping a load in its cluster

## Problem

In 0.1.0, `backup restore --resume` only skipped the check that the cluster is empty. On a live cluster it replaced the
schema and attached the backup's edges to unrelated vertices. It also inferred from the first and last edge of a batch
whether the others exist, so it lost or duplicated edges after a client had dropped some. Separately, the loader sent rows
to every advertised address, and behind a tunnel such an address can belong to another cluster.

## Where to record an unfinished restore

| Option | Verdict |
| --- | --- |
| A file beside the backup | A backup may be read-only or copied, and the file says nothing about the cluster |
| A vertex, as `bench load` uses | Queries and backups would see it |
| A field of the cluster map | Needs a metadata command, and a batch cannot validate it in its transaction |
| A claim | Chosen. Each batch reads it, so a delayed batch cannot commit after the restore has ended |

## What makes a resumed restore exact

| Option | Verdict |
| --- | --- |
| Refuse client writes until the restore ends | Adds a check to every write, and an abandoned restore locks the cluster |
| Overwrite elements that differ | Silently loses an acknowledged write |
| Look up and compare every element, then count the cluster's elements | Chosen. The comparison alone, my first design, misses elements that a client added |

Only a resumed restore looks up every edge with a generated id, and only it counts. A first run starts from an empty cluster
and keeps the test of two edges per batch. Neither cost was measured.

## Where to carry the cluster id

| Option | Verdict |
| --- | --- |
| In each request's body | The refusal looks like a bad row, so the loader halves the batch; schema requests stay unprotected |
| In a header, refused with status 421 | Chosen. One check covers every operator command |

The header alone would abort a load that can succeed, after the rows had crossed the network. So the loader first asks
each advertised address for its cluster id, and uses only those that confirm it.
