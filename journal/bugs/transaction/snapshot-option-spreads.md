# One statement's `snapshot` option applied to a whole script

- **Found by:** an independent model that tested concurrent writes.
- **How it showed:** A checked payment with `serializable`, followed by an audit statement with `snapshot`, paid 480 against a limit of 100.
- **Cause:** A script had one map of options, in which the last value won.
- **Fix:** A script runs at the strongest level of its statements. One without the option has the level of the request.
- **Other options:** Refusing such a script would have broken those that work.
- **Cost:** A script with the option on only some statements can conflict more often.
- **Test:** `IgnoredOptionsTest.selectsTheStrongestIsolationOfAllStatements`.
