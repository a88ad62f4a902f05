# The manual had false statements, and the payment examples reported payments that they had not stored

Found by an independent model that followed the manual as a user, and a model that compared the pages.

**Symptom.** The examples printed `paid` for a buyer that does not exist, could not name integer ids, and stored a time that
the cookbook's check did not count. That check omitted the new amount. The archive lacked the examples. On Node.js 24, the
JavaScript driver got status 403 behind a proxy that rewrites `Host`.

**Cause.** A write after `V(buyer)` succeeds without a result if the vertex is absent. Only the user agents of the drivers
themselves were exempt from the browser checks. The other statements omitted exceptions that another page has.

**Fix.** The examples use `addE().from()`, which fails, and store a date. The cookbook's sum has the new amount. The archive
has every file that the manual links to. Runtimes that are no browsers are exempt, and a JavaScript token inside a plain
object is refused with the remedy. The other sentences now state their exceptions.

**Cost.** The archive grows by about 1 MB before compression.

**Test.** `ExamplesTest.reportsOnlyThePaymentsThatItStored`, `CookbookTest`,
`DriverValuesTest.takesAServerRuntimeButNoBrowserForAStockDriver` and `bin/check-archive`.
