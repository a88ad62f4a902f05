# Interrupted drops continued at one per 5 s and partition

**Found by** an independent model that tested upgrades and expiry.

**How it showed.** Of 40 marked vertices, 38 were left after 20 s.

**Cause.** A lease names one abandoned vertex, and the sweep then slept. It was always the first, so one failing drop would have blocked all others.

**Fix.** The leader names abandoned vertices in turn, and a round asks until it gets no new one. A front server that cannot confirm the time now also
yields its lease, with which it could have blocked expiry; that case was not reproduced.

**Cost.** One call per abandoned drop.

**Tests.** `VertexRemovalTest.continuesManyInterruptedDropsTogether`, which failed before.
