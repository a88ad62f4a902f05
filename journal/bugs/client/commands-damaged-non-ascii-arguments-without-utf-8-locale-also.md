# Commands damaged non-ASCII arguments without a UTF-8 locale (also backup-5)

Found by two independent models, which tested the clients and backups.

**Symptom.** Without `LANG`, `query` and `load --label` stored U+FFFD, and `export --vertex-labels` omitted a label, all with
exit status 0.

**Cause.** The JVM decodes arguments, environment variables and file names in the charset of the locale.

**Fix.** The scripts in `bin/` set `LC_ALL=C.UTF-8`, and commands print UTF-8. An argument with U+FFFD is a usage error,
since the JVM could not decode it.

**Cost.** A terminal with another encoding, such as Latin-1, can no longer pass non-ASCII arguments.

**Test.** `MainTest`.
