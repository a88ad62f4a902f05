# A title line with the name of the id column became the header

Found by an independent model that tested loads.

**Symptom.** Below `Sorted by,id,ascending`, the header `id,city,country` loaded as data, and cities became vertex ids. So did a second header with a typed or renamed id column.

**Cause.** A name of two letters always counted as a value, such as a country code.

**Fix.** In the first 21 lines that holds only for capitals, and not after an empty row. The load stops there,
because either line may be the real header. A typed id name, or all of at least two other names, also make a header, unless they recur as values.

That missed a header in capitals or with a digit. An early row with the name is therefore also a header if most of the next 20 values of that column look like
ids: they have a digit or `@`, or are not in capitals while the name is.

That missed a title above ids that are words: `Sorted by,id,up` above `id,address1,city` and `ann,Via Roma,Rome` is also a valid file without a title. So an early
row with the name now stops the load unless there is evidence that it is data: the first line has a typed column, the name or the value above it recurs, the column
holds codes of the name's form or few distinct values, or the ids are in the first column and the row's id has the form of a later one.

**Cost.** An early row with the name as a value and no such evidence needs quotes. A title is still missed if it gives that evidence, for example if it starts with
the bare name, above a header that moves the id column and has a name such as `1`.

A second independent model found the remaining titles, and that the first fix refused an export of checkboxes, whose values equal their column names.

**Tests.** `CsvLoaderTest.loadsValuesThatEqualColumnNames`, `CsvLoaderTest.stopsAtTheHeaderBelowATitleThatNamesTheIdColumn`, `stopsAtTheHeaderBetweenATitleAndIdsOfWords`, and two rows of `stopsAtAPlainHeaderWithOtherColumns`.
