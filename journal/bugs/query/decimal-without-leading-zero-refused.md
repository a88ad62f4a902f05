# `.5` was a syntax error

**Cause.** The scanner followed the grammar of TinkerPop 3.8.1. That of 3.8.3 accepts a decimal without its leading zero.

**Fix.** A point starts a number where a value is expected and a digit follows. A range such as `1..5` is unaffected, because its operator is read first.

**Tests.** Two cases of `ScriptParserTest.rewritesToOneDialect` failed before. `ScriptGrammarTest` compares with the parser of 3.8.1, which now gets such a literal with its zero.
