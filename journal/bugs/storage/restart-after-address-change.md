# After an address change, the next full restart never completed

Found by an independent model that tested membership changes.

**Symptom.** The preferred metadata leader moved to another port. After a reboot of all nodes with their old `--metadata` lists, none
became ready.

**Cause.** Before its first map, a view ignored every hint for a name that had a configured address.

**Fix.** Until a map lists the node, a view tries its configured and hinted addresses in turn. Preferring hints would break the move of
all nodes at once, where the configured address is the new one.

**Cost.** None.

**Tests.** `AddressChangeTest.fullRestartFindsALeaderThatHasMoved`, which failed before the fix.
