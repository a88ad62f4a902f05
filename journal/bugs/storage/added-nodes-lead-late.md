# Added and restarted storage nodes led late

## Leaders waited for the last move

Leaders were balanced only while no replica moved anywhere, so new nodes gave no relief until the whole copy had ended. In `PlacementPlannerTest`, where each move takes
one round: the added nodes that lead after their first move, and all changes of a preferred leader.

| Nodes + added | 3 + 3 | 6 + 1 | 12 + 12 | 60 + 6 |
| --- | --- | --- | --- | --- |
| Before | 0; 3 | 0; 1 | 0; 12 | 0; 9 |
| The full balancing in every round | 1; 4 | 1; 3 | 2; 24 | 5; 35 |
| Chosen: during moves only direct transfers, before the next moves are chosen | 2; 4 | 1; 1 | 11; 14 | 6; 6 |

I expected that removing the condition would be enough. But the planner gave a partition that had just settled its next move at once, which kept it from changing its leader,
and later moves undid the chains of transfers. One case of the property test also ended unbalanced.

## A node was marked as slow by its own start

A node that compiles and catches up responds slowly. Five of ten starts under load ended with the mark, which lasts 30 s beyond the last slow sample and doubles. A process's first heartbeat
lists no partition. After such a heartbeat, a node now gets no new mark until it has led a partition, or for five minutes. It refuses leaderships during its warm-up anyway. A node that is really slow leads for about 4 s before it is marked.

| Rejected | Why |
| --- | --- |
| Exempt a node that has led nothing since the metadata leader first heard from it | Built first. A slow metadata leader that is deposed looks the same to its successor, and three cases of `PartialFailureTest` failed |
| Exempt a node that is not ready | A node is ready after 40 s but may compile for 200. A slow disk also makes it not ready, and it would then win and lose its leaderships forever |
| A flag in the heartbeat | Exact, but a new wire layout |

`NodeHealthTest` has both cases.
