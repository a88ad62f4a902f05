# Jobs failed in a small heap, or printed a JVM warning among their results

**Found by** a model that tested release 0.4.0.

**How it showed.** With 512 MiB, `backup create`, `export` and `components` ran out of memory. With `-Xmx512m`, standard output began with a warning.

**Cause.** `-XX:MaxNewSize=512m` left no old generation, and unified logging writes to standard output.

**Fix.** `-XX:NewRatio=7`, and every command logs to standard error.

**Cost.** Above a heap of 4 GiB the young generation may grow beyond 512 MiB. A small backup takes as long as before; a large one was not measured.

**Tests.** `LauncherTest`.
