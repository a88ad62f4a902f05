# A restarted replica overwrote its log and kept its state

**Found by** a model tester.

**How it showed.** A partition lost writes through a [memory snapshot](../../decisions/memory-snapshots.md), and continued. Its former leader, whose checkpoint had those writes, returned within a minute. A scan then lacked
17 of 300 later acknowledged writes and had 19 lost ones. With an index, the replica skipped the recovery steps and the partition stayed unavailable.

**Cause.** An active voter skipped the comparison of its history, and relied on the guard against overwriting committed entries. After a restart the commit index is the base of the log, so that guard omits the applied entries.

**Fix.** The comparison also runs while the applied index exceeds the commit index. The replica then discards its log and state, as it does after a reboot.

**Cost.** One comparison of terms per entry, only until a restarted replica has learned the commit index. A replica that was merely paused, or has compacted its log through its applied index, still exits at the contradiction. By the code, it discards its history once it starts without a valid restart record.

**Test.** `RestartRecordTest.resumedReplicaDiscardsAStateWithEntriesThatTheGroupHasLost`, which catches `resume-keep-contradicted-state`.
