# A component was not named after its shortest id

**Found by** an independent model that tested backups and loads.

**How it showed.** Of ids with 200 and 256 characters, the longer one became the name.

**Cause.** `ElementId` compares like its encoding, whose length is a little-endian varint.

**Fix.** `Components` compares lengths first. `ElementId`'s order is that of stored keys, and cannot change.

**Cost.** A component whose ids all have 128 bytes or more may get another name.

**Tests.** `ComponentFinderTest.namesAComponentAfterTheShortestOfLongIds`, which failed before.
