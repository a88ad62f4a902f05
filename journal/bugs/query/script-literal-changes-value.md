# Some literals of a script were stored as other values

- **Found by:** the model that tested clients during the work on 0.5.0.
- **How it showed:** `0xAB` was stored as 10, `1e60f` as infinity and `1e-400` as zero. `010n` was 10 where `010` is 8, and `UUID('1-1-1-1-1')` was padded.
- **Cause:** The parser followed TinkerPop's, which takes a last hexadecimal `b` for a suffix and checks no range.
- **Fix:** All are refused. Reading `0xAB` as 171 would silently change a script that means the byte. GraphSON shares the check of the range.
- **Cost:** Such a script needs another spelling.
- **Test:** `ScriptParserTest.refusesWithReason`. `ScriptGrammarTest` lists the refusals as intended.
