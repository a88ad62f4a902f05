# A quarter of the target on 30 machines

## Question

On one host the front cache, stable timestamps and shared threads win, but loopback has a round trip of microseconds and no tunnel that competes for the cores.
[Release 0.3.0 on 120 machines](time-at-full-size.md) spent about 50 ms per round trip and most of its CPU on fixed costs. With the same load per machine as the target, 147,500 operations/s on 10 front,
15 storage and 5 index machines: how many round trips remain, what does each cost, which thread saturates first, and does the cache's hit ratio hold on 50 million edges?
Thirty is the smallest cluster in which a front server has several times more peers than cores.
