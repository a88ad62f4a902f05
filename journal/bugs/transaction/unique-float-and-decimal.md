# A unique `double` index kept `19.99f` and `19.99m` apart

- **Found by:** an independent model that tested indexes.
- **How it showed:** A search for one did not find the other, and both could be stored, although predicates find them equal.
- **Cause:** A claim is the value as a double, but TinkerPop compares a float with a decimal by its text, and with an int as a float.
- **Fix:** A look-up also reads the claims of the numbers that are equal after rounding. A write reads them too, and is refused if another owner has
  an equal value.
- **Other options:** One claim for all of them is impossible: `19.99f` and `19.99d` both equal `19.99m`, but not each other.
- **Cost:** One more claim read for such a number, and up to 256 for a float above 2^24. The build of an index makes the same
  check in `ClaimBackfill`, and counts those reads toward the size of a batch. Pairs that an earlier release stored under a ready index stay; a look-up finds both.
- **Test:** `QuerySemanticsTest.findsAndRefusesAUniqueNumberThatIsEqualAfterRounding`, and `RoundedDuplicateTest` for the build.
