# Front servers began and ended avoiding replicas 9,000 times in ten minutes

Seen [on 120 machines](../../measurements/time-at-full-size.md). That cluster has 43,200 detectors, one per lane and replica, and three causes can each explain the number.
The run does not tell them apart, so all three are fixed. None of this has run on many machines.

| Cause | Change |
| --- | --- |
| Jitter. The margin was 20 ms whatever the usual spread, so three outliers in a row occurred by chance | The median is raised by twice the usual distance between it and the fastest replica. That is 0 on a quiet network |
| A machine whose processor is stolen at times. Three normal rounds ended the avoidance | It takes six, twice as many at each recurrence, and a slow round cancels three |
| The log. Twelve slow machines with 9 replicas each, seen from 80 lanes, are 8,640 lines without any oscillation | A lane logs only the first replica of a node that it avoids, and the last that recovers |

Avoidances of 200 replicas in ten simulated minutes, with exponential jitter of 25 ms (`SlowReplicaDetectorTest`):

| | Before | After |
| --- | --- | --- |
| Equal replicas | 109, or 23,500 for 43,200 | 2 |
| 400 ms slower in half of the rounds; 200 is the least | 1,600 | 469 |

Not built: requiring normal rounds for the whole avoidance time, as the placement does for slow nodes. Reads must return within 3 s after a first fault has ended.
