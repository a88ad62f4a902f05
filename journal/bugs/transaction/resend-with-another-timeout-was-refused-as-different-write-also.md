# A resend with another timeout was refused as a different write (also leads-8)

Found by two independent models, which tested transactions and the leads of other testers.

**Symptom.** A script with `next()` in an argument, `datetime()` or `UUID()`, resent with another `g.with()` option, got
"this one was not applied".

**Cause.** Only the digest of its text could match, and the text includes the options.

**Fix.** Such a script also gets the digest of its normalized statements with placeholders for those values. The other
digests stay, so keys that 0.2.0 stored still match.

**Cost.** Such a write with a key is parsed once more.

**Test.** `QueryDigestTest.matchesTheSameWrite`.
