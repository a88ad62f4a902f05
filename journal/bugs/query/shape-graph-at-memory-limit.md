# The shape graph's load was at the limit of a request's memory

**Found by** CI, where `RoundTripTest` failed in its set-up: "The request needs at least memoryBytes=66191162, above limitBytes=66060288".

**Cause.** `ShapeGraph.load` merged all 18,000 edges in one request. On a host with 32 cores, a test cluster's front server has two lanes, and
a request gets at most 63 MiB. The request's peak was 64.7 MB on 0.2.0 and 66.1 MB now, in one run each. It varies with the moments at which the
fallback measures itself, so the request usually fitted. With 24 cores there is one lane and the limit is 84 MiB.

**Fix.** The graph is loaded in batches of 3,000 rows. `bench shapes` uses the same code. The graph, the queries and the assertions are unchanged.

**Rejected.** Exempting the request's arguments from the fallback's measurement, since the request is charged for them already. The
traversal copies each collection, so the measured bytes are real. The refusal itself is the documented behavior.

**Cost.** None. The source of the 2% growth since 0.2.0 was not looked for.

**Test.** `RoundTripTest`.
