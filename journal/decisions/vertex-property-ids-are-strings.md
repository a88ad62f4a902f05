# Generated ids of vertex properties are strings

## Problem

The id was 53 bits of `hash(vertex) + hash(key) + index`. The key `USD` of the vertex `EUR` had the id of the key `EUR` of the vertex `USD`, and a graph of 10^8 values has two equal
ids with a probability of about 40%. [No function keeps the old ids and separates them](../bugs/client/vertex-property-ids-collide.md), so release 0.3.0 only made `hasId()` fail when it met both.

## Decision

| Value | Id |
| --- | --- |
| Without a stored id | `p~`, the vertex id and key in Base64, `~` and the index. It is unique by construction, and takes no storage |
| Moved by the removal of an earlier one | The same string, now stored |
| Appended, except after derived ids in the request that creates the vertex; or replacing one that the request holds | `p~` and 16 bytes: the vertex's hash and 64 random bits. The 53 random bits that it had could collide by chance too |
| With a supplied id | As supplied |

A stored string is an ordinary stored id, so no format changes. Backups and exports hold only stored ids, and derive the others again.

## Ids of earlier releases

| Case | Handling |
| --- | --- |
| A saved number in `hasId()` | Refused if it is the former id of a tested property; `hasId(neq(saved)).drop()` would otherwise drop the one to keep. Refusing every number would also refuse supplied ids |
| A number in the stored result of an idempotency key | Returned as stored, and then refused by `hasId()` in the same way |
| A number that was stored when its value moved | Reads as the string of its former index, if that is at most 255 beyond its present one. Otherwise it stays |
| A stored random number | Stays, because a supplied id looks the same |

Inverting the hash finds a former index at any distance, but takes 2,048 attempts for each stored number, and mistakes a random supplied id for a hashed one with a probability of 2^-29: about one in a graph
of 5 * 10^8 supplied ids. Hashing 256 indexes takes an eighth of the attempts, and has a probability of 2^-45.

Accepting the old number as an alias in `hasId()` was not chosen: it would match both properties of a collision.

## Costs

- Saved ids change once. Comparisons in a client find no match, without an error. [So did `id().is(saved)`](../bugs/query/former-property-id-matches-nothing.md) at first.
- While front servers of both releases run, they return different ids for one property.
- An id in a response takes about 25 bytes for an integer vertex id and a short key, in place of 8. A stored one takes 24 or more.

## Tests

`VertexPropertyIdsTest`, and `QuerySemanticsTest.distinguishesThePropertiesOfVerticesWhoseIdAndKeyAreSwapped`, which replaces the test of the ambiguity error.
`KnownQueryIssuesTest.returnsDistinctPropertyIdsIfVertexIdAndKeyAreSwapped` was an expected failure.
