# Storage nodes exited in a locale with non-ASCII digits

Found by an independent model that followed the manual as a user.

**Symptom.** With `LC_ALL=ar_EG.UTF-8`, every storage node exited on the name of its restart record.

**Cause.** `%d` was formatted in the default locale, there and in many other strings.

**Fix.** Both entry points set the default locale to `Locale.ROOT` before anything else runs.

**Cost.** None.

**Test.** `NodeMainTest.formatsAsciiDigitsInAnyLocale`.
