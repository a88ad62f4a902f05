# A value that equalled the name of the id column stopped a plain CSV load

**Found by** an independent model that tested the detection of a second header, which had caused it. No release has it.

**How it showed.** Under the header `account,type,balance:Int`, the row `acme,account,10` was reported as another header.

**Cause.** Any id of letters counted as a column name.

**Fix.** A row that shares only that one name with the header is data if it has a number or a date. A row of words only, such as `bob,user` under `user,role`, is data
if one of the next 20 rows repeats the name or the value above it in that column, and so are all later ones. A single such row cannot be told from the header `name,user`, and only stopping
stores nothing wrong. It stops the load, with a message that names the line and the remedy.

That loaded a second header with a number as a column name, such as `region,account,2025`. Such a row is now a header too if the number is a year or a date that the
rows around it lack, if the values below it have another form than the one above in the id column or the name's column, or if the name interrupts a column of numbers.

An independent model that tested loads found more. After line 21, `city,id,zip` passed for a row with a code, and `address1,account_id,zip` for one with an id; both now need a
neighboring value of that kind. `1,Budi,ID` was refused near the start; a row with an email address as its id, or there with a numeric one in the first column, is now data.
So is an early row whose id has the pattern of a later one, such as a UUID, which a further tester found refused.
In a file of one column, an id that equals the header was skipped silently; it now gets a notice, and quotes make it a value.

**Cost.** A second header is missed if it moves the id column, shares no other name, has a name such as `1`, and neither of the two columns changes its form. So is one that shares no name at all, unless it has a name like `card_id` between ids with digits. Such a file is also a valid one with a single header;
`KnownCommandIssuesTest.takesNoSecondHeaderWithOnlyOtherNamesForData` is expected to fail.

**Tests.** Two rows of `CsvLoaderTest.loadsAValueThatEqualsThePlainNameOfTheIdColumn`, and `loadsValuesThatEqualColumnNames`, which failed before; `stopsAtALaterHeaderWhoseNamesResembleValues`.
