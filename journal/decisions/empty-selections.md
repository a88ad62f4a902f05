# Arguments that select everything because they are empty

In TinkerPop, `V([])`, `mergeV(null)` and `mergeV([:])` select every element. A model tester [emptied a graph](../bugs/query/empty-id-list-selects-every-element.md)
with an empty batch, and [overwrote all vertices](../bugs/query/empty-match-updates-every-element.md) with a missing field.

## A read of an empty list of ids

| Option | Verdict |
| --- | --- |
| Every element, as in TinkerPop | Rejected. Reads feed writes that the server cannot relate to them: a client lists `V(ids).out().id()` and drops the results in its next request, in `g.tx()` or outside |
| A refusal | Rejected. An empty batch is an ordinary read, and has an obvious answer |
| Nothing | **Chosen.** It agrees with `hasId([])`, `within([])` and `V(null)`, and no Gherkin scenario expects otherwise |

A write could select nothing too. It is refused instead, because a write that ran on all elements in 0.4.0 would otherwise silently do nothing, and because
`V(ids).fold().coalesce(unfold(), addV())` would start to add vertices. `V().hasId(within(ids))` is the form that accepts an empty list.

The check is in `BytecodeNormalizer`, through which scripts, bindings, bytecode, strategies and the results of argument statements all pass, before the executor or the fallback is chosen.
A template is derived from a request that has passed it, and the length of a list is part of its shape.

## The match of a merge

| Match | Outcome | Why |
| --- | --- | --- |
| An empty map in the bytecode of any JavaScript driver, or in a binding where that driver loses entries | Refused | It may have been `{email: undefined}`, and even the returned vertices would be wrong |
| Null, or an empty binding or result of an argument statement | Refused if the request has `onMatch` or another write | Gherkin specifies `mergeV(null)` by itself. `JSON.stringify` drops `undefined` over HTTP too, where no driver is known |
| Computed, and empty or null | Refused | `project()` omits each key that a row lacks, in every driver |
| An empty list under `T.id`, `OUT` or `IN` | Refused | The fallback passed it to `V()` |
| An empty map as `option(outV)` or `option(inV)` | Refused | It selected an arbitrary vertex |
| `[:]` in a script's text, or an empty map in the bytecode of another driver | Every element | Gherkin scenarios send it with `onMatch` through the Java driver. Bytecode does not tell a literal from a variable, so an empty dict or map of Python, Java, Go or .NET is not protected |

The first attempt recognized a binding by the identity of its map. That failed, because `Bytecode` copies every map; the parser now replaces it.

Not detectable: a spread `V(...[])`, which is `V()`; and a match that has lost only some entries, such as `{kind: 'user', email: undefined}`.

## Operands over GraphBinary (K19)

No fix. `eq([0])` and `eq(0)` have the same bytes, and so have a set and a list, and `neq(1, 3)` and `neq([1, 3])`. Refusing `eq` and `neq` with several items would refuse every valid
comparison with a list to catch a misuse of the API. For ids and labels, where a list is never valid, `ElementOperands` already refuses it. `KnownQueryIssuesTest` keeps the expected failure.
