# Request templates

## Problem

A lane decoded, checked and compiled every request, although an application sends a few shapes with other ids and values. In a profile of one lane
at 9,000 operations/s, decoding took 1.8%, parsing 1.5% and compiling 6.3%. Only scripts that read had cached plans, and those were still decoded.

## Design

A template is a message with a gap at each literal that the compiler only copies into the plan (`OpaqueOperands`). All other bytes are compared,
so options, aliases, types, null flags and steps need no rule of their own: a request that differs in any of them does not match, and takes the old path.
The role is checked after binding, as before. Each driver has its own trie, because `DriverArgumentCheck` refuses different bytes for each.

A bound value must pass the checks that depend on more than its type. Reading the normalizer, the compiler and the driver checks gave three, all of strings: an unpaired surrogate,
the prefix `Neptune#fts`, and the size of an id. The driver checks concern bytes, decimals, durations and nested maps, none of which can be a gap. A value that fails
is left to the old path, so no error is produced twice.

The plan is derived by compiling the message with two sets of probe values and comparing the results. Literals that are equal in the sample become one parameter, and must be equal in a request that
matches. A merge needs that: with one id in its search and in `onCreate` it runs on the executor, and with two it does not.

One miss in 16 is decoded to hash its shape, and a shape is prepared at its second, fourth, eighth sample and so on. The interval grows by one per sample up to 1,024, and starts again with each new template.
Shapes that never repeat thus pay a failed walk of the trie and, in the end, one more decoding per 1,024 requests. A lane keeps 128 KiB of messages, and then starts again.

### Literals in text

GraphSON, the JSON body of an HTTP request and the text of a script have gaps too. Anything between quotes, and any number after a delimiter, is a candidate. A candidate becomes a gap if the query has as many opaque operands
of that value as the message has candidates. The probes are then written into the text, which takes the ordinary decoder and parser again, so a candidate in a comment or in an option is found out.
A gap accepts only spellings that mean the same in JSON and in a script. In both, only its size makes a plain integer a `Long`, so that is a form of its own, and the probes of a `Long` exceed an `Integer`.
The length before a GraphBinary script is a gap, which a second gap of no bytes checks at the script's end.

Members of `within`, of a list in `V()` and of a list or map binding are gaps, with one template per length. The gain for these forms was not timed; each match saves the decoding and compiling that are measured below.

## Options

| Option | Result |
| --- | --- |
| Cache plans by a hash of the decoded bytecode | Not built. It keeps the decoder and the normalizer, a third of the cost |
| Compare a request with each template in turn, as the prototype did | Not kept. Its cost grows with the templates; a trie compares each byte once |
| Bind by copying the plan as a tree, as the script cache did | Wrong for writes. A prefetch shares its nodes with the plan, and the executor finds nodes by identity. Binding now builds each part once |
| A lexer for scripts and one for JSON, to find their literals | Not built. A script inside JSON needs both, and the probes make them unnecessary |
| Gaps for the members of `hasId(within(...))` and of a set in `V()` | Not built. A set drops equal members, so the plan depends on the values |

## Gain

Bytes that a front server allocates per operation, from `bin/simulate --costs`:

| Operation | Before | After |
| --- | --- | --- |
| Standard mix | 25,883 | 22,132 |
| Windowed mix | 31,051 | 25,827 |
| `two_hop_count`, standard | 23,909 | 19,501 |
| `four_hop`, windowed | 81,239 | 69,772 |
| `merge_account`, standard | 38,293 | 33,592 |

Decoding and compiling fell from 14.5 to 3.5% of a lane's time outside system calls. Matching and binding take 5.7% with the windowed mix, over half of it to rebuild the plan's records through reflection, which [a hidden class](id-columns.md) has since replaced.
[The lean request path](../measurements/lean-request-path.md) has the timed runs.

## Failures and wrong guesses

- The first version matched only heap buffers. A frame that arrives in two reads is in a direct buffer, and under load such frames left a third of the compiler's time in the profile. The simulator delivers whole frames, so its counts did not show that.
- I assumed that the script cache already repeated the compiler's checks. It bound a string with an unpaired surrogate, or with the full-text prefix, once its script was cached, and refused the same request before that.
- The prefetched ids were a list without duplicates, so two ids that happen to be equal gave another plan. They are now a set.

`RequestTemplateTest` replaces literals of the differential test's random traversals, and compares both paths down to the types of scalars, captured values and shared nodes. It passed 1,500 seeds of each generator.
