# A `property()` after `addV()` overwrote the partition of `PartitionStrategy`

- **Found by:** the model that tested the query fixes of 0.5.0.
- **How it showed:** With `writePartition: 'a'`, `addV().property(select('key'), 1).property('tenant', 'b')` created the vertex in partition `b`. Release 0.4.0 created it in `a`.
- **Cause:** The repeated write of the [first fix](folded-property-loses-to-earlier-one.md) ran after the adding step, into which the strategy folds its key.
- **Fix:** `OrderedAddStep` skips a write of the partition key, whether literal or computed. With `includeMetaProperties`, it also gives its writes the meta-property, without which they would be invisible.
- **Cost:** None.
- **Test:** `QuerySemanticsTest`, the cases with `PartitionStrategy` under "The last value of a key wins".
