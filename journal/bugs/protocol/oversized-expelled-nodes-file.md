# A front server did not start with an oversized `expelled-nodes` file

Found in a review, and confirmed on a local cluster.

**Symptom.** With a file of 2 GiB, the front server exited at every start without naming the file. A smaller damaged file is ignored with a warning.

**Cause.** `RecordFile` allocated an array of the file's size before it compared the checksum.

**Fix.** A file above 4 MiB counts as damaged without being read. The same applies to `identity` and `feature-version`, whose refusal names a remedy.

**Test.** `FrontDirectoryTest`.
