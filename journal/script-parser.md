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

The risk is a difference in the language. `ScriptParserTest` parses over 2,000 scripts from the Gherkin suite with both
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
