# An interrupted export or backup could not be resumed

When a snapshot's session gained the change feed's cursor, it got a hand-written codec that keeps the layout of 0.3.0. That codec was a constant of `BackupMethods`, so the job file,
whose record contains a session, still derived its own. The derived one appended a presence byte for the cursor, which the schema's decoder took for the start of its optional parts.
Every `--resume` failed with `MalformedDataException`. `SnapshotJobsTest` found it in CI before any release.

The codec is now the record's own `CODEC`, which derived codecs use, and `SessionCodecTest` compares a containing record with the released layout.
