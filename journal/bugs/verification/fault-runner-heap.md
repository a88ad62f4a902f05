# The fault runner ran out of heap in a long round

**Found by** `bin/fault-run --scenario slow_rebuild`, whose second round ended without a result on an overloaded host.

**Cause.** Each read of the append workload returns whole logs, so a round's history grows with the square of its duration. A round of random
faults lasts 40 s, but this one lasts until 3 GiB are written. After 8 minutes its history was 590 MB compressed, and the checker used 2.6 of the
runner's 3 GiB. That run passed; the one that failed had lasted 15 minutes, and its heap was seen full. Its exception was not kept, so the cause is inferred.

**Fix.** The runner's heap limit is 8 GiB. No limit, workload or check of a scenario changed, and the product is not involved.

**Test.** None; the scenario takes 15 minutes.
