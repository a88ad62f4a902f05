# A restarted metadata majority waits for a running voter

## Problem

Two of three metadata voters were killed and decommissioned. They restarted before the members, were active by their
[restart records](restart-record.md), and served a front server without stored state. Its writes were lost
([the bug](../bugs/storage/front-follows-decommissioned-nodes.md)). Those three processes cannot tell this from a run in which the third voter is
merely down, so one of the two runs has to change. A lost write is worse than a wait that one command ends.

## Design

The operator decommissions a majority only while its processes are stopped. So every process of an abandoned majority has started
after the decommission, and it suffices that such processes cannot make each other count.

A metadata replica whose disk matches its record keeps the incarnation and the record, but reports itself as recovering. Hiding an
activation is always safe for Raft. It stops hiding it on one of three events:

| Event | Why it shows that the history is current |
| --- | --- |
| It follows a leader | By induction, an abandoned majority elects none |
| It starts or grants a vote | The pre-vote had an active majority without it, or all voters that the operator has not declared lost |
| Another voter is active in the same Raft epoch | That voter has kept running, or has passed one of these tests itself |

`RunningVoterProbe` asks the other voters with `GET_TIMESTAMP`, whose response has the term and the activation. No message or stored format changes.
Data partitions need no rule, since a node opens them only under a confirmed map.

A process of 0.3.0 is active by its record alone, so until feature version 4 the third event needs more. Such a process opens data
partitions only after a confirmed map, and its inventory lists the open ones. That separates a voter that has kept running from one that has
restarted, with the messages that 0.3.0 has.

## Options

| Option | Verdict |
| --- | --- |
| The metadata partition ignores restart records | A restart beside one running voter would wait too |
| Start as recovering with a new incarnation, and switch back later | A leader may list the new incarnation first, which ends the old one |
| A flag "restarted" in vote responses | A new layout, which a cluster cannot use before its finalization; and a candidate of 0.3.0 would count the vote anyway |
| The record names the processes of its peers | 0.3.0 has no process id on the wire, and a record written by it names none |
| Find the running voter through pre-votes | It adds the replica's campaign delay of 0.3 s or more to the failover |
| An ordinary unanimous election after all processes restarted | Correct, but it ends the recovery epoch, and so waits for every data partition. Completing the resume at the vote gives that election an active majority |

## Cost and limits

- If all metadata processes stop and one does not return, nothing is served until `node decommission`. `cluster status` names that command.
- Before the finalization, a running voter without any data partition is not recognized, so the restarted one waits for the third.
- Not covered: an abandoned majority that runs 0.3.0 alone, one that was only cut off or paused, and one that the remaining voter joins
  with an empty disk. The last has the state of a power cut in which one disk was lost.
- A machine that returns from a memory snapshot now loses nothing if the metadata partition waits. In a data partition it still can.

## Tests

`RestartedMetadataMajorityTest` has three and five voters, random restart orders, and nodes that resume as 0.3.0 does. It catches the deliberate
bugs `resume-metadata-at-once` and `resume-beside-restarted-voter`. It replaces `restartedMajorityServesANewFrontServerWhileTheThirdVoterIsDown`,
which asserted the opposite. `verification/known-issues/front_follows_decommissioned_nodes.py` now passes on real processes.
So did the same steps with one decommissioned node on the released 0.3.0. Beside a running voter of that release, a restarted replica was active 0.18 s after it opened.

| Further check | Result |
| --- | --- |
| The simulator, with the change alone: 3,000 default seeds and 2,000 with `--lose-majority` | Pass |
| The test of decommissioned majorities with 160 seeds instead of 8 | Passes |
| `fault-run --scenario second_restart`, once, on a busy host | Every key is writable 0.68 s after the port opens; the limit is 2 s |
| Four storage nodes stop and three return, with and without their restart records | `cluster status` names the decommission, which needs no `--accept-data-loss`. All 40 vertices remain |
