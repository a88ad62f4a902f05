# A new expiry rule removed stored data without consent

Found by a model tester, among the unsafe defaults of 0.4.0.

- **How it showed:** `after: 18m`, meant as months, removed all 200 accounts within seconds.
- **Cause:** `DropGuard` compared only schemas, and a new rule drops no entry.
- **Fix:** `SchemaApplier` runs expiry's own scan for each new rule, at the majority's time, until it finds an expired element. Such a rule needs `--allow-drop`, and so does one whose scan takes over 2 minutes.
  Consent for every new rule was rejected: it would be passed by habit, and it also allows drops. Elements that expire later are what a rule is for, so they need none.
- **Cost:** A harmless rule costs one scan of the vertices or the edges, in the background class. A front server of 0.4.0 does not check.
- **Test:** `ExpiryTest.needsConsentForANewRuleThatWouldRemoveAStoredElement`.
