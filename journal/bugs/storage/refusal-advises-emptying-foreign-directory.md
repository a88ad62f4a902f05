# Two refusals advised emptying the data directory of another cluster

Found in a review of the messages, by reading.

**Symptom.** A storage node that refused a directory of release 0.1.0, because it belonged to another node or cluster, ended with "If both are right, empty the
directory." An operator who did so deleted the replicas of that node or cluster.

**Fix.** `DirectoryOrigin` and `UnnamedDirectoryCheck` advise moving the directory aside, and say why it must be kept.

**Tests.** In `NodeIdentityTest`: `refusesTheUnnamedDirectoryOfAnotherCluster` and `refusesTheDirectoryOfAnotherNodeAndKeepsItsReplicas`.
