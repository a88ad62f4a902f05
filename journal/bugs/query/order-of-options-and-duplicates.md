# The two paths ordered options and equal traversers differently

- **Found by:** a model that compared the executor with the fallback on random queries.
- **How it showed:** With a barrier in an option, `choose().option()` emitted and wrote in another order on the executor. On the fallback,
  `inject('b','a','b').limit(2)` gave `b, b`, and `V(a,b,c,a).union(identity(),tail(2))` and a stable sort moved the second `a` forward.
- **Cause:** TinkerPop runs the options `none` and `unproductive` first, in identity-hash order. Its buffers merge equal traversers.
- **Fix:** Both paths run `none`, `unproductive` and then the other options. `inject()`, and a sort or branch whose input is a sequence, get a buffer
  that does not merge.
- **Cost:** Such a sort or branch holds each input on the fallback, instead of each distinct one, if a later step uses the order.
- **Test:** `QuerySemanticsTest`, cases "With a barrier in an option" and "Equal traversers of a sequence".
