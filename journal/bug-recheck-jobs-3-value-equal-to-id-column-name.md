# A value that equalled the name of the id column stopped a plain CSV load

**Found by** an independent model that tested the detection of a second header, which had caused it. No release has it.

**How it showed.** Under the header `account,type,balance:Int`, the row `acme,account,10` was reported as another header.

**Cause.** Any id of letters counted as a column name.

**Fix.** A row that shares only that one name with the header is data if it has a number or a date. A row of words only, such as `bob,user` under `user,role`,
cannot be told from the header `name,user`: one file can mean either, and only stopping stores nothing wrong. It still stops the load, with a message that names the line and the remedy.

**Cost.** A second header is missed if it moves the id column, shares no other name, and has a number as a column name.

**Tests.** Two rows of `CsvLoaderTest.loadsAValueThatEqualsThePlainNameOfTheIdColumn`, which failed before.
