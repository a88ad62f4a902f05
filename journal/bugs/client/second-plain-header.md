# A second header in plain CSV was loaded as data

**Found by** an independent model that tested backups and loads.

**How it showed.** Concatenated files with different columns gave a vertex `account_id`, and values under the wrong keys.

**Cause.** A row counted as a header only if over half of its names equalled those of the first.

**Fix.** The id column's name in the id column is always a header. In another column it is one if the id field looks like a name too. Taking every occurrence for a header was rejected: it would stop at the country code `ID`, or the channel `email`. Quotes mark the field as a value, as for `~id`.

**Cost.** A row with an alphabetic id, and the id column's name as an unquoted value, now stops the load with a message.

**Tests.** `CsvLoaderTest.stopsAtAPlainHeaderWithOtherColumns`, which failed before, and `loadsAValueThatEqualsThePlainNameOfTheIdColumn`.
