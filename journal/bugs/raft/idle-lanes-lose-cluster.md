# Idle lanes of a front server lost the cluster

Found by an independent model that tested membership changes.

**Symptom.** After all metadata voters were replaced, 3 of 4 lanes failed every request while `/health` was 200.

**Cause.** A lane got maps only with its own timestamps, so an idle one knew only the old voters.

**Fix.** Every lane follows the first lane's map, with the code that storage loops use.

**Cost.** One timestamp per lane and change of the map.

**Tests.** `AddressChangeTest.idleViewFollowsTheReplacementOfAllConfiguredVoters`, which fails if a view does not follow.
