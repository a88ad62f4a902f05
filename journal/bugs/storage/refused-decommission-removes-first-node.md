# A refused decommission of two nodes removed the first

Found by an independent model that tested the procedures of the manual.

**Symptom.** `node decommission storage4 storage3` on four nodes exited with 1 for `storage3`, and had removed `storage4` for good.

**Cause.** The command committed each name before it checked the next.

**Fix.** The front server checks all names together in the command's first request, before it resumes any partition.

**Cost.** None.

**Tests.** `MembershipTest`, whose new steps failed before the fix.
