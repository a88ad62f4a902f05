# CPU of the write path and of lock checks

## Profile

Shares of all samples of a process under `bench run`:

| Part | One host, 40,000/s | 30 machines, overloaded |
| --- | --- | --- |
| Storage: checking reads against locks | 0.5% | 5.4% |
| Storage: decoding and preloading entries | 2.0% | 2.7% |
| Storage: prepares | 2.0% | 2.3% |
| Storage: batching commands | 0.5% | 0.5% |
| Front: planning, encoding and sending a commit | 3.9% | 3.3% |

Apart from the lock checks the profile is flat: decoding, footprints, outcomes and the intent log each take under 1.5%. Decoding prepares
lazily from their bytes was therefore not built.

## Changes

| Change | Gain by itself |
| --- | --- |
| Index the locks of a key by property key and by direction and label, beyond 8 accesses | With 5,000 pending payments, a read of another key or label visits none, and each pending edge's key is computed once (`LockTableTest`). A filtered read still tests each pending edge of its own label |
| The filter before the lock table also knows keys and labels, and has 4 KiB of bits instead of 64 KiB of counters | Aimed at the 5.4%. Not measured at that scale. One pair of runs on three nodes of a busy host, at 3,000/s: 0.34% against 0.54%, and 0.38% against 0.33% for locking and unlocking |
| A decision is held for its own 3 ms, not until an earlier decision's timer fires | Entries per prepare at 2,000/s: 0.37, 0.42, 0.47 against 0.46, 0.57, 0.40. That is within the noise of these cold and overloaded runs, in which a quarter of the requests failed |

## A wrong guess

Enlarging the filter from 1,024 to 16,384 counters did not remove the lock checks from the profile. Most hits are probably true ones: the vertices that are read most
nearly always have a pending write, only to something else.

## Not built

Running a write's body at the lane's last timestamp, while the new one is fetched, saves a round trip. It also repeats each body that
ends without a mutation or meets a write after that timestamp, and CPU was the scarcer resource.
