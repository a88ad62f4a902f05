# A title line with the name of the id column became the header

Found by an independent model that tested loads.

**Symptom.** Below `Sorted by,id,ascending`, the header `id,city,country` loaded as data, and cities became vertex ids. So did a second header with a typed or renamed id column.

**Cause.** A name of two letters always counted as a value, such as a country code.

**Fix.** In the first 21 lines that holds only for capitals, and a row without a number that has the name and follows an empty row is a header. The load stops there,
because either line may be the real header. A typed id name, or all of at least two other names, also make a header.

**Cost.** An early row of words with the language code `id` needs quotes. A title is still missed above a header in capitals, or with a digit, if no row of separators lies between.

**Tests.** `CsvLoaderTest.stopsAtTheHeaderBelowATitleThatNamesTheIdColumn`, and two rows of `stopsAtAPlainHeaderWithOtherColumns`.
