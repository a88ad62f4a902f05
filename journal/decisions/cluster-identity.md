# Cluster identity and the feature version

## Problem

Release 0.1.0 tied nothing to a cluster or a name. A storage node that was started on another cluster's directory mixed that
cluster's vertices in, because Raft takes an equal term and index for an equal log. Exchanging the directories of six nodes deleted
every replica of four partitions, because a node deletes what the map does not assign to its name. A second process with a running
node's name redirected that node's traffic to itself.

## Where the cluster id comes from

| Option | Result |
| --- | --- |
| The operator passes an id | Every documented `node run` command would break |
| A hash of the secret | Two clusters may share a secret, and one cluster may change its secret |
| The metadata leader draws it when it is first elected | Three metadata voters that return empty would found a new cluster and lock out the surviving nodes |
| **The leader draws it with the first placement**, unless its node already knows one | Chosen. A placement needs all configured nodes, and those with an id hand it on |

## How a node without an id learns it

The first design let such a node talk to anyone and adopt the first id that it met. An empty node of cluster B at the address of a
stopped node of cluster A then receives A's log entries, because A's leader reconnects every 20 ms. Preferring outbound connections
fails too: one of three configured addresses may be the foreign node, and a front server would follow its hints into B.

So a connection opens only between equal ids, and a refusal tells each side the other's id. A node follows the majority of its
configured voters at once. After one second it follows any peer that no voter contradicts, which keeps it live when voters are down
or empty. A node with an id exits only when a majority disagrees and it has never served, so a foreign node cannot stop a healthy one.

## Directories of 0.1.0

They name no node, and the upgrade is a likely moment for a mix-up. The identity file is written only once the stored partitions fit
the name. A directory is refused if it both holds a foreign partition and lacks one of its own. Either condition alone is normal
after replicas have moved. A directory of another cluster that 0.1.0 wrote, under the same name, cannot be recognized.

## Names

Probing the registered address would decide at once, but front servers accept no calls. The leader therefore watches heartbeats: two
from the holder refuse the newcomer, and three silent seconds admit it. The newcomer opens no data partition meanwhile.

The tests of that rule found two older faults. Raft kept sending to the address that a silent node had last reported, so its empty
replacement was never reached. And a moved metadata voter could become leader before its address was in the map, after which no
node, itself included, could reach the leader. Replicas now refer callers to the addresses in their own log.

## The feature version

Replicas derive intent records themselves and replay from different checkpoints, so a rule that changed with the binary would give
them different intent logs. The version is therefore a log entry of each partition. A version per log entry was the alternative; it
needs no switch, but leaves the rules for a prepare and its later commit undefined when they differ. No node of 0.1.0 passes the new
handshake, so the first leader of 0.2.0 raises the version before it grants a timestamp.
