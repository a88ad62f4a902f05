# Equal values in indexes, claims and edge orders

## Problem

Release 0.1.0 gave different keys to a `Date` and an `OffsetDateTime` of one instant, to two offsets, to `-0.0` and `0.0`, and
different claims to two spellings of an address. `verification/stored-data/0.1.0-equal-values` is what it accepted: three owners
of one instant, two of zero and two of one address. Every replica derives its own intent records, so changing the key
functions would let replicas that replay from different checkpoints disagree.

## Where the meaning switches

| Option | Verdict |
| --- | --- |
| The partition's feature version selects the key functions | One index would hold both kinds of key, and a write after the switch would retire a key that was never live |
| Each index names its `KeyFormat`; a rebuild has a new id | Chosen. The switch is the schema entry. The format shares the byte of `unique`, so no enclosing format changes |

`string`, `boolean`, `long` and plain `ip` indexes switch in place. A `long` index refused `-0.0`, so a ready one has none.

## While the rebuild runs

| Question | Options | Choice |
| --- | --- | --- |
| Date and zero searches | Refuse; scan storage; widen the ranges | Widen. An order merges the two date tags like two shards |
| Word searches | Use the old terms, which misses matches; refuse; test the whole strings that the index also holds | Test up to 100,000, then refuse as retryable |
| Uniqueness | Old claims alone admit another spelling of a value that the backfill has not reached. Reading every spelling's claim takes 129,602 reads for a date. Refusing writes stops payments | Search the old postings at the snapshot, and conflict on a guard claim |

A first plan relied on the rebuild's claims for concurrent writers. That leaves the time before the rebuild is in the schema, hence
the guard.

## Duplicates

| Option | Verdict |
| --- | --- |
| The first vertex owns the claim | A look-up misses the other, and dropping the owner frees a value that is still held |
| Mark the index and use postings from then on | One duplicate makes every write depend on the index nodes |
| The claim lists all owners | Chosen. One owner has the bytes of 0.1.0 |

The list for the report and the backfill's cursor are claims too. In the schema, each update would abort all running transactions.
The cursor also selects the working front server: the others find it moved and back off.

## Edge orders and sets

The guess was that edge lists need a migration. They do not: each Java type has its own list, equal values are adjacent in it, and
reads merge lists with the comparator. Only the bounds had to accept the other date type. Storage replaces whole value lists and
never applies a cardinality.

## Words

| Option | Verdict |
| --- | --- |
| `ICUTokenizer` for all text | It splits at script changes, so `fuzzy` would lose a name with one Cyrillic letter |
| Fold, then split | `ACME™` becomes `acmetm`, which `acme` no longer finds |
| Split, then fold | Texts with equal NFKC forms can split differently |
| Both orders, with ICU's dictionaries only for Southeast Asian runs in the first | Chosen. The second also keeps Thai prefixes that end inside a word |
| A dictionary for Chinese | A name splits differently in different contexts. Characters and pairs are indexed, and the front server checks the run |

ICU's normalizer is quadratic in a sequence of combining marks: 100,000 took 3.2 s, on the loop that applies the log. Sequences are now
cut after 64.

## Measurements

Single runs on 32 cores with a load average of about 40, so they show only magnitudes.

| Case | 0.1.0 | Now |
| --- | --- | --- |
| Keys of an ASCII street; of a German one | 1.3 us; 1.2 us | 1.5 us; 2.6 to 3.7 us |
| Keys of 1 MB of Thai; of U+FDFA, which expands 18 times | 50 ms; 15 ms | 260 to 320 ms; 690 to 890 ms |
| The first Thai value of a process | 1 ms | 190 to 260 ms, to load the dictionary |

On 1 million vertices that 0.1.0 loaded, with a unique `datetime` and a `text` index, the cluster was ready after 12 s, and after
5 s at the next start. The postings took 28 s and the claims another 28 s. Another offset of a stored instant was refused in each of
six attempts during that time.
