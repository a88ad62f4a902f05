# Parsing scripts and decoding requests

## Problem

The front tier has about 50 us of CPU per operation, and a script has to end up as bytecode so that the fast path can
take it. TinkerPop's ANTLR parser builds a traversal, runs terminal methods such as `next()` while it parses, and costs
a third of that budget. Its binary decoder allocates whatever length a message declares, recurses without bound, and
passes a client's string to `Class.forName`; the GraphSON one does the last too, and resolves host names.

## Options for scripts

| Option | Verdict |
| --- | --- |
| ANTLR for every request | Measured below |
| ANTLR with a cache by script text | Misses whenever ids are inlined, which is how most scripts are written. Not built. |
| ANTLR with a cache by shape, substituting literals | Needs a lexer of our own anyway, and a cloned traversal keeps stale ids. Not built. |
| A recursive-descent parser straight to bytecode | Chosen: about 600 lines, because it knows no step signatures |

The risk is a difference in the language. `ScriptGrammarTest` parses over 2,000 scripts from the Gherkin suite with both
parsers and compares the traversals. It found two mistakes: `discard` is missing from `GraphTraversal.Symbols`, from
which I had taken the step names (they now come from the interface's methods), and my limit of 1,000 digits was below a
number in the suite.

## Measurements

Thread CPU in microseconds, three runs of one second after warm-up, on a host with a load average near 45. The request
is the workload's two-hop count, and the response is 7 element maps.

| Stage | TinkerPop | Ours |
| --- | --- | --- |
| Script to traversal (TinkerPop) or to checked bytecode (ours) | 19.0, 16.4, 14.3 | 1.9, 2.8, 2.4 |
| The first script in a process, ms | 395 | 88 |
| Decode GraphBinary | 1.6, 1.6, 1.6 | 2.1, 1.0, 1.7 |
| Encode GraphBinary | 5.4, 5.3, 5.5 | 1.8, 2.0, 2.0 |

I expected our decoder to be faster too. It is not; it stays for its checks. The encoder gains by writing strings in
place and skipping the serializer look-up for the common types.

## A wrong guess about old drivers

I assumed that 3.7 drivers differ only in removed steps. Running the examples on the 3.7 JavaScript driver showed that
it also writes strategies in another GraphSON form, on which the 3.8 deserializer throws a `NullPointerException`. That
broke every `g.with(...)`, and so `idempotencyKey`. Both forms are read now.

## Generating scripts from TinkerPop's grammar

The Gherkin scripts are all valid and use few literal forms, so they missed that `'CORP\admin'` lost its backslash and that
`times(2L)` failed. A list of such cases would find only what I thought of. `GrammarScriptGenerator` instead walks the state
machine of TinkerPop's ANTLR parser at random, and assembles numbers, strings and comments from fragments. On 0.1.0's parser,
40,000 draws of each kind gave 593 and 1,477 differing scripts; some of the first were only differences in printing.

| Difference | Silent | Now |
| --- | --- | --- |
| An unknown escape loses its backslash; a comment runs past a lone CR; a string before `g` is skipped | Yes | As in TinkerPop |
| `089` is 89; an octal number beyond 64 bits is decimal; the map key `NaN` is a string | Yes | As in TinkerPop |
| `010..12` starts at 8, and in TinkerPop at 10, although its `010` is 8 | Yes | Refused |
| `times(2L)`, `limit(2n)`, `typeOf(set)`, `as('a',)` fail | No | They run |
| `out(null)`, `dedup(null)` and `withSack(null)` reach another overload | No | They run |
| `tail(2000000000)` allocates its queue at once. The first run of the test ended with an `OutOfMemoryError` | | A limit |

The failures of numbers and of `null` come from TinkerPop's `JavaTranslator`, so drivers met them too. It takes the first
applicable method in the order of `Class.getMethods()`, which the JVM does not specify.

| Option | Verdict |
| --- | --- |
| Convert the numbers of a fixed list of steps in the parser | My first plan. It leaves bytecode and the overloads of `null` as they are |
| Select the overload ourselves | Chosen: `TraversalBuilder` and `StepOverloads`. TinkerPop's parser truncates `times(4294967298)` to 2; we refuse it |

Two decisions go beyond the grammar:

- A statement without a terminal method runs only if it is last. Refusing all others is simpler, but breaks `g.V(); g.E()`,
  which loses nothing. Only a statement with a write or `fail()` is refused.
- A binding named `id` hid the constant, so `property(id, id)` stored a property named by the id's value. In TinkerPop's
  grammar the constant wins, which would silently change `g.V(id)`. The binding still wins, except where both are plausible.
