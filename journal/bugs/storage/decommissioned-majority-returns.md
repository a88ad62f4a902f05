# Decommissioned nodes that returned took over the cluster

Found by an independent model that tested membership changes.

**Symptom.** Two of three metadata voters were decommissioned with `--accept-data-loss`, and later started again while they could not
reach the survivor. After one failed timestamp round a front server followed them, 248 of 261 acknowledged writes were lost, and
storage nodes deleted their replicas.

**Cause.** After a failed round, views asked the configured voters although their map listed them as removed, and accepted the map that
these confirmed among themselves.

**Fix.** A view asks no lost or removed node and uses no response of one. A restarted storage node takes that list from its stored map.
Members tell such a node to exit when it announces itself as a metadata replica, or when they find no leader; this message needs
feature version 3. Lower recovery epochs are not rejected, because a metadata partition on old disks has one too.

**Cost.** One more flush of the state store per change of a decommission. A front server or index node stores no map: one that starts
with an outdated `--metadata` list while such nodes run can follow them until they exit, which a [later fix](front-follows-decommissioned-nodes.md) narrows.

**Tests.** `DataLossConsentTest.decommissionedMajorityThatReturnsHasNoEffect`, with and without the message, which failed before the
fix.
