# An empty S3 prefix failed a load

**Found by** a model that tested release 0.4.0.

**How it showed.** The first load of an export on SeaweedFS failed with "the target of the link does not exist" (libraries-11).

**Cause.** The server still listed `UNFINISHED/`, and an entry that was neither file nor directory counted as a broken link.

**Fix.** A listed prefix is never a broken entry. A listed object that is missing still is.

**Cost.** None.

**Tests.** `S3DirectoryTest.loadSkipsAPrefixWithoutObjects`.
