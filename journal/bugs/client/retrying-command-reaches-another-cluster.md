# A retrying command reached another cluster

**Found by** a model that tested release 0.4.0.

**How it showed.** A `cluster split` that was retrying continued on a new cluster at the same endpoint. The tester saw it once, and has no script.

**Cause.** Only jobs, loads and `vertex drop` sent a cluster id.

**Fix.** `cluster split`, `cluster recover`, `node decommission` and `schema apply` bind to the first cluster that tells its id. They do not require one, since a recovery may start while the front server has none.

**Cost.** One request per command.

**Tests.** `AdminClientTest.lazyBindingKeepsTheFirstClusterId`.
