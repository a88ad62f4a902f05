# `load` found no header in Neptune's openCypher CSV, and took Parquet for broken text

**Symptom.** `:ID,:LABEL` gave `no header with the column ~id`, and the column options could not name both `:LABEL` and `:TYPE` in one run. A Parquet file gave
"not valid UTF-8; save the file as UTF-8".

**Fix.** `OpenCypherColumn` maps those names to the system columns, in a file whose header has one of its id columns and no `~id`. Only there does `:ID` in a later row mark
a second header, so a value `:ID` in a Gremlin file or an export stays a value. `CsvText` recognizes Parquet by five bytes, since a CSV header may start with `PAR1`.

**Not supported.** An id space, as in `:ID(person)`, is refused. Ignoring it would merge `1` of `person` with `1` of `shop`, and a prefix would invent ids.

**Tests.** `CsvLoaderTest.readsTheVerticesAndEdgesOfOpenCypherFiles`, `namesWhatItDoesNotSupport` and two spellings of `readsEverySpellingAsTheSameGraph` failed before.
