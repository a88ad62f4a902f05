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

**Fixed cores.** Tests that passed alone failed beside other work, because ten forks shared all cores while nodes have fixed timeouts. Each fork and its nodes now have 4 cores of their own. The test JVM
sees 32 processors on every host, which gives its clusters several lanes without a new option of the launcher. My first version read a Maven property in a JUnit launcher listener. Maven's own JVM opens a launcher session to
discover tests, so it pinned itself, and all forks inherited its four cores; only the forks get the property now.

Beside several builds and simulators, at load averages up to 125, five runs of `.ci/run` took 840 to 1,329 s. The first two had a higher priority than that work. One test failed because of the load,
[by a race of its own](../bugs/verification/paused-process-still-answers.md); every other failure was a defect of the commit. Beside a loop of lint builds, a passing run took 780 s.
