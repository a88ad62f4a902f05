# An export with one large vertex could not be loaded

**Found by** an independent model that tested backups and loads.

**How it showed.** A vertex with 1.2 million small integers gave a field above 16 Mi characters, at which `load` stopped.

**Cause.** The parser had the library's default buffer limit.

**Fix.** The limit is a sixteenth of the loader's heap, so an unclosed quote still ends with a message. Splitting such rows in the export was rejected, because existing exports must load too.

**Cost.** The largest vertices need a larger heap than a small host gives `load` by default.

**Tests.** `CsvLoaderTest.loadsAFieldOfAnExportOfAnyLength`, which failed before.
