# A cached script accepted a string that the compiler refuses

`g.V().has('name', x)` with an unpaired surrogate in `x`, or with a value that starts with `Neptune#fts`, fails as `INVALID_REQUEST`. From the script's eighth use on a lane, the same request ran,
because the cache checked only the type of a binding. The surrogate was then compared as a question mark.

It was found by listing the checks that [request templates](../../decisions/request-templates.md) must repeat. `Parameter.acceptsValue` now makes them for both caches, and leaves a string that fails to the compiler.
`PlanCacheTest.leavesAStringThatTheCompilerRefusesToIt` covers it.
