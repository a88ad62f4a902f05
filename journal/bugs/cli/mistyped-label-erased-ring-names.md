# `components` ignored a mistyped label, and erased ring names

Found by a model tester (0.4.0-user-11). The label with a comma was known as K28.

- **How it showed:** `--edge-labels 'uses_card, uses_device' --write-property ring` removed `ring` from the devices' members, with exit status 0. `export` and `changes tail` ignored such a label too.
- **Cause:** Only an empty label was refused, and only the total of the edges was checked.
- **Fix:** One parser refuses outer spaces, and has an escape for them and for commas. `LabelSearch` scans the snapshot until it has seen each label. The write-back needs all of them. The commands that only read name
  each unknown label and succeed, since a daily job's label can be empty, and a feed's can be yet to come.
- **Cost:** A few pages for a common label, and a scan for a rare or unknown one. `changes tail` searches for at most 4 s per label at its start.
- **Tests:** `SnapshotJobsTest.componentsFindsEveryPlantedRingAndReplacesAnEarlierProperty` and `exportNamesEachLabelThatNoElementHas`; `ChangeFeedTest.selectsALabelWithACommaAndNamesAnUnknownOne`.
