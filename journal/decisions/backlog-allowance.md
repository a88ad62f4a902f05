# A backlog is not an overload

## Problem

At 70% of capacity, a paused metadata leader failed 152 requests after three retries, all refused as overloaded. For the 0.7 s of the election, each lane collected
its traffic. Working that off took longer than admission's window of 100 ms, so the lane began to shed at 3,024 requests in progress. The client's retries follow within 42 ms, and met the same limit.
Stolen processor time has the same effect on a smaller scale.

## Options

| Option | Verdict |
| --- | --- |
| Leave the requests that waited for a leader out of the count | Existed already. The new requests queue behind them, and a wait for timestamps or a pause of the lane is no missing leader |
| A longer window | Not built. At three times the capacity, each further second adds two seconds of backlog |
| Shed only while the backlog grows | Not built. It grows throughout an election, and requests that leave the count as stalled hide the rate of completions |
| Allow one second of the usual traffic, for a credit of 2.5 s | Chosen. The usual traffic is a rate that the lane is known to sustain. Overload exceeds that size within half a second, or else uses up the credit |

The credit returns at half the speed of time, so a lane with a delay in over a third of its windows sheds as before.

## Results

| Case | Refused before | After |
| --- | --- | --- |
| The queue model of `AdmissionControlTest`: three stalls of 0.7 s at 7,000 of 10,000 requests/s | 14,257 | 0 |
| The same model at 80%, with a pause of 240 ms in every 4 s | 30,493 | 0 |
| `peak_pause_metadata` on 8 shared cores, one run each. Before: 1 front server at 8,400/s. After: 2 at 9,800/s, so a lane had less load | 2,095 retries, 152 failed | No retry |

**Cost.** The first 3 s of a mild overload have latencies of up to about 0.6 s, where they had refusals.

## Three times the capacity

`peak_overload` requires 90% of the capacity within 100 ms. On a quiet host with 12 lanes, 70% was, and two thirds of the requests still failed 4 s after the overload. There were two causes:

- **The floor of 1,024 requests is per lane.** Lanes that share saturated storage nodes each kept that many, about 100 ms of work. A shedding lane now goes down to its usual traffic of 60 ms.
- **One storage node saturates first,** and admission saw only the median partition. Reads waited up to 500 ms for the others, and shedding began 3.6 s late, at 8,586 requests. The busiest eighth
  of the partitions now counts while the traffic is half above the usual. At the usual traffic such a queue means a slow node, and refusing the requests for other nodes would not help.

| 6 lanes and 3 storage nodes on 8 shared cores, offered 54,000/s; two overloads of one cluster | Within 100 ms, of a capacity of 18,000/s | Reads refused after 500 ms |
| --- | --- | --- |
| Before | 50%; 55% | 20,284; 16,603 |
| With the lower floor | 70%; 72% | 19,717; 42,263 |
| Also with the busiest partitions | 132%; 153% | 1,567; 8,461 |

Using the latency of requests as the signal would cover every queue. It was rejected unbuilt: in a large cluster the latency rises severalfold with the load, so a step to a rate that it can serve would be refused for good.

## A paused lane took itself for recovered

In a restart of all nodes on starved cores, a shedding lane stalled for over a second. It had refused nothing in that second, so it restored its full limit, and admitted 32,000 requests from its
sockets at once. That happened four times in 12 s, with queue delays of up to 6.5 s. Shedding now ends only after windows without a delay, or on an empty lane, and it starts at a limit of 8,192 at most.
