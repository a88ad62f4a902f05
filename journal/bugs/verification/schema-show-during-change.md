# `schema apply` refused the output of `schema show` after an interrupted change

**Found by** an independent model that followed the manual as a new user.

**How it showed.** The output listed the old and the building index of one property, and `cluster status` said that nothing needs attention.

**Cause.** `schema show` printed every version of an index as an entry. Applying its output would also have added a dropping index again.

**Fix.** Replaced and dropping indexes are comments, and continuing a replacement needs no second `--allow-drop`. `cluster status` names a building
index. Characters that YAML refuses, such as U+FFFE, are escaped in names.

**Cost.** None.

**Tests.** `SchemaFileTest.showsOutgoingIndexesAsComments`, a new input of `readsWhatShowPrints`, and
`DropGuardTest.continuingAnInterruptedReplacementNeedsNoFurtherConsent`; all failed before.
