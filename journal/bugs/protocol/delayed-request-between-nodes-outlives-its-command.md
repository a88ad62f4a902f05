# A request that was delayed between nodes ran after its command had ended

Found by an independent model tester (case 0.4.0-deletes-2).

**Symptom.** A proxy between a front server and the metadata leader held a `schema apply` of an expiry rule of 90 s. The operator interrupted the command, and
applied the right file through another server. The held request then took effect, and expiry deleted 50 payments.

**Cause.** Only the hop from the command to the front server had a lease. The schema change, the decommission, the finalization, the split, both consents to a loss,
the discard of a replica and the rebuild of an index replica had no expiry on the next hop.

**Fix.** All eight go through `RequestLeases`. The sender asks the receiving loop for a reading of its monotonic clock, then checks that the command is still connected, and then
sends the request with that reading. The receiver refuses it after 2 s, or if another process issued the lease. A sender that gets no response reports that only after the lease has
expired, so a command that has failed has no request left in transit. An election consent lives for 3 more seconds, which gives the documented 5 s.

The tester proposed the timestamp that the caller has just fetched. Consents are sent while there is no metadata leader, so that would have needed a second mechanism.

Before the finalization a receiver may run 0.4.0. The sender tries the lease first, and calls the method directly only if the node refuses that call and the feature version is below 5.
Between two nodes of 0.5.0 the fix therefore needs no finalization.

**Cost.** One more round trip per request, and up to 2 s before a lost connection is reported. A link with a round trip of over 2 s carries no such request.

**Test.** `DelayedRequestTest`, which catches the deliberate bug `lease-ignore-expiry`.
