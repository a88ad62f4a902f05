# A driver's read ignored an unknown option

**Symptom.** `g.with_('asOf', ...)` through Python or JavaScript returned today's value. The same script was refused.

**Cause.** Drivers send `g.with()` as an `OptionsStrategy`, in which a read [accepted any name](../../decisions/safe-defaults.md#unknown-options) for the sake of one scenario of TinkerPop's suite.

**Fix.** One rule for reads and writes. That scenario now fails, and the conformance page lists it. In the sources of the drivers 3.7.4 and 3.8.3, the Gremlin Console, Graph Explorer and
graph-notebook, none adds an option by itself that the server does not know.

**Test.** `RequestOptionsTest.refusesAnUnknownOptionInTheBytecodeOfARead`.
