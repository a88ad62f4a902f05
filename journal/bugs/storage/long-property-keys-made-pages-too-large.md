# Long property keys made pages hundreds of times larger than their limit

**Found by** an independent model that tested deletions (case `0.4.0-deletes-6`).

**How it showed.** `backup create` of 8,000 edges with 100 keys of 253 Chinese characters ended all storage nodes. Every split of them was cancelled, and a scan failed.

**Cause.** `GraphScanner` ended a page by stored bytes, in which a name is a token of one or two bytes. Pages are sent with the names in full.
An adjacency page had the same fault if neighboring edges have different keys, since each then begins a new run.

**Fix.** Both count the names. That covers scans, backups, exports, audits, expiry and the copy of a split.

**Cost.** None while every name of a partition is below 32 bytes. Otherwise a scan also walks the fields of each entry, and pages with many names hold fewer entries.

**Test.** `LongNamesTest`.
