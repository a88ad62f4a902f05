# Counting the memory of the fallback

## The problem

`bench stress` sends seeded expensive requests from 16 clients. With heaps of 512 MiB, both front servers ran out of memory on a
lane within its first minute. The fallback had only a check of the tenured heap, once per 1,024 elements, whatever their size.
Reading the code found two more holders that nothing charged: the results of a read until its last partition had responded, and the
large vertices in a write's cache; a heap dump showed a third, 31 MB in the first chunks of scans.

## Options

| Option | Verdict |
| --- | --- |
| Check the heap more often | Not built. It cannot tell which query holds the memory, nor garbage from live data |
| Charge the deep size of each input of a collecting step | Not built. It counts shared values and paths at each use, and TinkerPop's steps don't report what they release |
| Walk the query's objects whenever its estimated allocations reach a quarter of its last size | Chosen. The reservation also shrinks, and a short query is never walked |

Steps whose output can be far larger than their input, such as `product`, `replace`, `split` and `conjoin`, are charged before they run.

With the walk and the charge on arrival together, a run of 150 s, in which a bug of the generator ended some clients early, had no exit; their separate gains and the walk's CPU
cost were not measured. Five small writes still failed, at a load average of 70 on 32 cores.

## A wrong guess

The front servers still had 17 and 19 full collections in that run, with only 221 and 132 MB live. I blamed G1's regions of 1 MiB, in which a
value of 1 MB is a humongous object. With regions of 4 MiB they had 20 and 10 in 40 s, so that option was not kept. The cause is open.

## Not solved

That last run also had the bounds on scans and on a write's cache. After 4.5 of its 30 minutes, one front server ran out of memory while it
copied a frame from a storage node. Each storage node had 87 to 125 full collections by then.
