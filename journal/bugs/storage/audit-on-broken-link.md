# `graph verify` failed while one link was broken

**Found by** an independent model that tested link faults.

**How it showed.** With the front server cut off from one leader, ordinary requests succeeded and the audit always failed.

**Cause.** The pin reached the leader through a relay, and the reads went to it directly.

**Fix.** An operator's audit pins every replica, and reads one that responded directly.

**Cost.** A silent link delays each pin by 3 s. The automatic repair after a loss still pins only leaders.

**Tests.** `ReplicaComparisonTest.readsOtherReplicasAndNamesANodeThatItCannotReach`. It uses the new report, so it was not run on the old code; the reproduction on real processes passes now.
