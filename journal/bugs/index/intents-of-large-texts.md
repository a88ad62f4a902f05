# One write to a text index exhausted the heap of every replica, or blocked its loop (index-3, known-C7)

**Found by** an independent model that tested the indexes; known-C7 came from the project's records, and a model that ran stress tests reproduced it.

**How it showed.** One vertex with 1.6 million words and an id of 1,000 bytes made the storage nodes exit, and again when they replayed the entry. Six
values of 1 MB of U+FDFA or Thai caused 27 step-downs.

**Cause.** Each word is an intent record that repeats the id, and all 1.6 GB of them were encoded in memory, then copied into one write batch and one
response. A drop does the same for stored words, so no limit on new writes suffices. Texts were split on the event loop, into several lists of objects.

**Fix.**

- Unwritten records share their common fields, and count as dirty memory. A write-back stores them in batches of 2 MiB ahead of the header that
  publishes them, and opening a replica deletes those of an interrupted one. The stored format is unchanged.
- Words are streamed and deduplicated, and a vertex's keys share one array. On 150,000 random inputs in both key formats, the records equal those of 0.2.0.
- Before an entry with over 16 KiB of new or replaced text is applied, its keys are derived on another thread.
- A commit's response holds at most 512 KiB of records; index replicas pull the rest.

**Cost.** Records are encoded once more during the write-back (not measured). A search waits for a pending write with over 256 KiB of indexed text, where
a character outside ASCII counts 16 times, as it already did above 2 MiB of postings. Emitting the derived records still runs on the loop.

**Tests.** `LargeTextApplyTest` and `IntentPullTest.waitsForAPendingTextInsteadOfSplittingItOnTheLoop`; all failed before.

A directory that 0.2.0 had left in this loop was started with the same heap. It
was ready after 42 s with the document and all other vertices; a search, both audits and a drop of the document succeeded.
