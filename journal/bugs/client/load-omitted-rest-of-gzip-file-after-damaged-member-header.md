# `load` omitted the rest of a gzip file after a damaged member header

Found by an independent model that tested the use of libraries.

**Symptom.** It loaded 100 of 1,000 rows and exited with 0.

**Cause.** The JDK's `GZIPInputStream` takes any error in a later header for the end of the stream.

**Fix.** Commons Compress reads the members, and reports whatever follows a member and is not one.

**Cost.** A gzip file with trailing padding is refused too.

**Test.** `CsvLoaderTest.readsEveryGzipMemberOrFails`.
