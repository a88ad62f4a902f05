# An address that was respelled during the build of a unique index lost its claim

Also reported as upgrade-7 and leads-6, by independent models that tested indexes, upgrades and earlier testers' leads.

- **Symptom.** 66 of 278 devices whose `::ffff:10.0.2.131` became `10.0.2.131` during `schema apply` were never found by equality again, and
  their addresses got second owners. `graph repair` then removed the first owner's value.
- **Cause.** The build claims values in the order of their strings, but a claim is per address. The write moved the posting behind the
  cursor, and took no claim because its old and new claims were equal.
- **Fix.** While an index builds, a write claims each value whose spelling it changes. In a new index another owner is a violation; in a
  rebuild the claim is shared, like those that the rebuild itself writes.
- **Cost.** One claim read and write for such a write, only during a build. A front server of 0.2.0 keeps the bug until it is upgraded.
- **Test.** `RespelledValueTest`.
