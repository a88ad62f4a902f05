# Removing a wide edge during an order change took properties x size of memory

**Found by** an independent model that tested the storage engine.

**How it showed.** Updating one edge with 1,500 properties and 1 MB during `schema apply` made a majority exit, and again when it replayed the entry.

**Cause.** To find the edge's key in an unknown earlier order, the whole edge was encoded once per property. `AuditReader` did the same.

**Fix.** Only keys are encoded, one at a time. At most 256 per edge and 32 MiB per entry are loaded in advance.

**Cost.** Keys beyond those limits are read on the event loop.

**Test.** `WideEdgeTest`. The removal allocated 1.5 GB before, and less than 16 MiB now.

A directory that 0.2.0 had left in this loop was started with the same heap. It
had the edge with all its properties, and `graph verify` was clean.
