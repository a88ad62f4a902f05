# `load` skipped a file of an export that was truncated to 0 bytes

Found by an independent model that tested loads.

**Symptom.** 769 of 1,000 edges loaded, with a notice and exit status 0.

**Cause.** Every empty file counted as a part without rows.

**Fix.** An empty data file stops the load if it is named like a compressed file or a file of an export. It costs nothing.

**Test.** `CsvLoaderTest.stopsAtAFileThatIsTruncatedToNothing`.
