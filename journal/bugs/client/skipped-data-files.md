# `load DIRECTORY` skipped damaged data files and exited with 0

Found by an independent model that tested backups.

**Symptom.** Part files with a Latin-1 byte or a truncated gzip stream got only a notice; 100 of 300 rows were loaded.

**Cause.** Every error in opening a file that is not named `.csv` counted as a missing header.

**Fix.** Such a file is skipped only if it is named like a document, or if its start is readable and has no header line. A
file that is numbered like a loaded one, and a dangling link, also stop the load.

**Cost.** None.

**Test.** `CsvLoaderTest.refusesADirectoryWithADamagedDataFileOfAnyName`.
