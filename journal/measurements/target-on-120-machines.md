# The target on 120 machines

## Question

[Thirty machines](thirty-machines.md) carry a quarter of the target with the front cache. At full size each front server has four times the peers, and its cache follows four times the writes, which no smaller cluster reproduces together.
Do 40 front, 60 storage and 20 index machines of 4 cores complete 590,000 operations/s for five minutes, at which p99, and how long does one failed machine show in it?

## Second question

The first run ended in the index tier, and [30 machines showed a fix](../bugs/index/search-overload.md). What holds now, with default settings and with the cache?
