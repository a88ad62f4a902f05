# A starting node never joined after the last node of its `--metadata` list was lost

Found by the simulator, in 2 of 2,000 seeds with a lost majority.

**Symptom.** Two of the three listed nodes had been decommissioned, and the third was lost about a second after a front server or index node had started. That node never
became ready, although the front server fetched the current map from the voters in its `files/expelled-nodes`.

**Cause.** The simulated operator updated the list only for later starts. A node whose whole list is gone cannot find its cluster, as the manual says. The front server used the
fetched maps only to compare decommissions.

**Fix.** A node without a map also asks the voters of those maps for a timestamp. It contacts them only once a listed node has given it the cluster id of its file. Before, they
could give it that id themselves, so a directory that was reused for a cluster that had not started yet joined its former one. The simulator no longer removes the last
listed node while another node is starting.

**Tests.** In `DataLossConsentTest`: `restartedFrontServerUsesTheStoredVotersIfTheLastConfiguredOneFallsSilent` and `frontServerJoinsNoClusterOfItsDirectoryWhileNoConfiguredVoterRuns`.
