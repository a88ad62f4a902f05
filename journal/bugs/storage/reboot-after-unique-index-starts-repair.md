# A power cut just after a unique index became ready discarded the change feed

Found by a model tester of the core, on the code of release 0.4.0.

## Symptom

The storage machines rebooted, with current disks, within a second of `schema apply`. The recovery reported lost writes, repaired nothing, and restarted the feed, so every cursor and every follower of a backup ended.

## Cause

A recovery takes a partition for damaged if its logged schema lacks a ready unique index, since no digest shows the loss of claims in a cluster of one partition. A partition logs that schema only at its next heartbeat. Not yet logged was taken for lost.

## Fix

The build takes the ready timestamp, then commits once in all partitions, and only then changes the schema. A commit above that timestamp is logged after the claims, so it is as good as the schema's entry. A retired partition is not tested: its targets have the claims.

Rejected: a further state of an index between building and ready, which every partition would log first. It needs feature version 5, and a build that begins again after a recovery would have to leave it. Waiting in the command alone leaves the window open.

Cost: one commit in all partitions per unique index, which therefore cannot become ready while a partition is unavailable. No format changes. A build that a front server of 0.4.0 ends keeps the window.

## Test

`RecoveryTraceTest.powerFailureRightAfterAUniqueIndexIsReadyStartsNoRepair`. `restoresClaimsOfAUniqueIndexThatThePartitionHasLost` still shows a real loss.

`metadataRegainsTimestampsAndSchemaFromDataPartitions` restores a disk from before such a build. The added commit now reveals that loss, so the test gives the operator's consent; its assertions are unchanged.
