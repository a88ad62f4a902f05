# Structure checks and parallel tests

**Modules.** The poms repeated the module table as properties for the enforcer plugin, and exempted the upper modules.
`ArchitectureTest` reads the table in the manual instead, so the two cannot differ. With ArchUnit's cycle check it adds
6 to 12 s to a lint compilation.

**Cycles.** In `model`, ids used the codecs and the codecs threw the root package's exception. Moving the exception or the ids would
each have changed about 155 files. Moving the codecs that follow from types to `model.codec.typed` changed about 45.

**Forks.** `.ci/run` took 980 s on 32 idle cores with one test class at a time. With ten forks and more tests, `bin/test` took
645 s while other work kept the load average near 80. The longest class, both Gherkin runs at 372 s, then bounded the
cluster tests, so it is now two classes. Limiting each fork to 4 processors would save compilation time, but no test cluster
would then have several lanes.

**Ports.** A slice of the range per fork number would not separate two builds on one host. A fork reserves a block by
listening on its last port instead.
