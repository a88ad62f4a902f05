# The build of a text index never finished if one vertex had very many words

**Found by** an independent model that tested the indexes.

**How it showed.** With one vertex of 2.55 million words, `schema apply` never returned, and both index replicas reported no progress.

**Cause.** A page of the posting scan could not end inside a vertex. Each attempt timed out, and each resend computed the page again.

**Fix.** A cursor can name an index and a key within a vertex, and the scan keeps that vertex's keys between pages. The timeouts of a page double after it
has used them up. Nodes of 0.2.0 would skip the rest of such a vertex, so pages are split only after finalization. Until then, the scan of a vertex with over
64 MiB of postings is refused with that advice.

**Cost.** Each page of such a vertex reads its row again.

**Test.** `IntentPullTest.continuesScanInsideAVertexInAnySnapshot`, which failed before.
