# A backup to `s3://` reported success and went to a local directory

**Symptom.** `backup create s3://backups/hour1` and `export s3://lake/graph` exited with 0, and the files were in `./s3:/`. In a container, that backup is lost.

**Cause.** `Path.of` takes a URL for a relative path.

**Fix.** `CommandSyntax` registers one converter for every `Path` argument of every command, which refuses a scheme that is followed by `:/`. A backup that an
earlier release wrote to such a directory stays readable as `./s3:/backups/hour1`.

**A wrong guess.** The converter alone did not serve `load a.csv URL`: with `arity = "1..*"`, picocli ends the list at a value that it cannot convert, and reports an
unmatched argument. With `arity = "1"`, it converts each value of the list separately.

**Test.** The 11 commands of `PathArgumentTest.refusesAUrl` were accepted before.
