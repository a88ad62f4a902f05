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

## The second round

That last run also had the bounds on scans and on a write's cache. After 4.5 of its 30 minutes, one front server ran out of memory while it
copied a frame from a storage node. Each storage node had 87 to 125 full collections by then.

Heap dumps then showed that most holders were not in the fallback's walk at all:

| Holder | In one dump | Fix |
| --- | --- | --- |
| TinkerPop's `tail(n)` allocates `n` slots when it is built, before any charge; eight were pipelined | About 300 MB | A step that grows with its input. Barriers and map steps are now charged unless they are listed as harmless |
| The intent log kept five chunks of 256 records, of 40 KB each, per replica | 116 MB | Segments of 128 KiB |
| Rows of 8 MB that storage had read, and would charge when their read next ran | 173 MB | A reservation before the read |
| One search's candidates, each with its indexed value of 1 MB | 263 MB | Batches of 512 KiB |

Two more were found by reading, after 470 to 500 MB had survived full collections: a failed query stayed reachable from the future of
a client that did not read, and its results went on being encoded. No dump shows that either caused those peaks; the searches may have.

Mistakes on the way:

- The reservation for a row was first made in the call's account. The reads of several requests share a call, so a small write failed as
  invalid. Each pending read now has its own account.
- Charging every barrier put a step between `profile()` and its `cap`, which TinkerPop refuses.
- The walk counts the members of a sublist again, so the overlapping read-ahead windows of a `mergeV` of 2,000 rows were charged 125 MB.
- I blamed the walk for a `group()` that took 5 s at 35,000 neighbors and 112 s at 140,000. The cause was the vertex cache: once it had been
  cleared, each object that a barrier still held read a whole batch again. It now takes 2 and 7 s, at a load average of about 100.

## Not solved

[heap-budgets](heap-budgets.md) continues from here.

**The run of 30 minutes still fails.** With seed 1 on commit `5dda5993`, on a virtual machine with 8 cores, the front servers survived and all 10,637 requests
got a response, but two of the three storage nodes ran out of memory, after about 14 and 26 minutes.

- The first dump has 3.9 million `Change` objects and 1.5 million `TreeMap` entries. I infer that these are the overlays of history that scans
  build, which nothing charges; their owners were not traced.
- The second has 199 MB of cache and at least 58 MB of history. With the request pool, the log's buffers and write-back, a storage node's
  budgets may simply leave too little of 512 MiB free.

- Responses that wait in a lane's queue are charged only when they are decoded: 50 MB in one dump.
- `sample(n)` on the fallback collects its whole input, and is refused for memory at a million edges. The executor's does not.
- Changing a meta-property of one value of a list, or dropping one, copies the list on the fallback.
