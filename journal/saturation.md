# Saturated front servers and slow nodes

## The problem

Offered 100,000 operations/s on one 32-core host, whose peak was 78,000, the cluster completed 44,000 to 47,000. Release 0.1.0 completed 45,000.
Thirty machines completed 160,000/s whatever was offered above that. All runs in this entry are single runs of 6 to 15 s unless stated.

Two controllers failed just when they were needed.

| Observation under overload | Cause | Change |
| --- | --- | --- |
| The send interval was 0 | A saturated lane has long iterations, so it stays within the frame budget at any interval. Storage follows its callers' interval, and stopped batching too | The interval is at least the load times the paced peers, divided by the budget |
| The collector used 0.7 cores of a front server, and writes took 1.7 s | We infer that the backlog moves between the lane and storage in waves. The minimum delay of a window is then 0, and the limit rises to 8,192 requests | While a lane sheds, the mean delay counts. The collector then used 0.14 cores |

## Results

The two changes were timed together, and on 30 machines together with Raft's replication cycle, so neither has a gain of its own.

| Set-up | Offered per second | Completed before | After |
| --- | --- | --- | --- |
| One noisy host, two lanes, three retries | 80,000 | 40,731 | 73,075 |
| | 100,000 | 36,163 | 69,838 |
| 30 machines, different sets; three retries before and none after | 220,000 before, 250,000 after | 159,979 | 212,642 |
| 30 machines, three retries | 320,000 | | 159,982 |

In the last row each front server refuses 96,000 requests a second, and it must decode each one to tell a write from a read. Writes are admitted
first, so the completed mix is also more expensive. Refusing before decoding would raise the count and refuse more payments, so it was not built.

An earlier comparison had blamed a p99 of 156 ms on this floor or on the write-back interval. With that interval and no floor, a faster host had a p99 of 17 to
29 ms at 45,000/s, and 50 to 78 ms at 60,000/s, where the lanes were 91% busy. The slower host's lanes were probably just saturated.

## What did not help

On 30 machines at 150,000/s, whose front machines lost 0.4 cores to their hosts at the median and up to 2:

| Lanes, interval | Front cores | Traversal p50, p99 in ms | Completed of 250,000/s |
| --- | --- | --- | --- |
| 2, the controller's 4.5 ms | 13.8 | 77, 317 | 212,642 |
| 3, 4.5 ms, still compiling after a restart | 19.6 | 139, refusals | 189,490 |
| 3, fixed 8 ms | 15.6 | 109, 257 | 212,996 |

A lane's profile is flat. On one host, system calls take 20%, the executor with its reads 29%, decoding results 7%, building plans 6% and commits 5%.
It allocates 28 KB per operation, of which ids are 7.5%. With 180 partitions, as on 120 machines, a front server took 123 us per operation.

## A slow node

With 60 ms added to one storage node's packets at 80,000/s, p99 rose from about 210 to 305 ms and stayed there for all 25 s. Reads left the node within
a second, but a follower must get its barrier from the same slow leader, so the followers were then avoided too. Leadership did not move, because the limit
was 100 ms above four times the median round trip. It is now 25 ms above twice the median.
