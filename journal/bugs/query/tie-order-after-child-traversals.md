# Ties lost an earlier sort after `flatMap()`, and had no fixed order after `union()`

- **Found by:** the model that tested the query fixes of 0.5.0.
- **How it showed:** After `order().by('name').as('v').flatMap(outE().fold()).select('v')`, a second sort no longer kept its ties in the order of names. After `V(id).optional(inE().outV())`, ties had the order of the read.
- **Cause:** [`TieBreakerInserter`](sort-after-local-has-no-tie-order.md) knew only `limit(1)` as a step with one result per input. It also kept a sequence if any one child, or the input itself, could pass unmoved.
- **Fix:** A reduction or `tail(1)` in a child restores the order of its inputs. One child that ends a sequence ends it for the step, unless a sort has preceded, whose order stays as in 0.4.0.
- **Cost:** Ties after such a step have the fixed order instead of that of arrival.
- **Test:** `QuerySemanticsTest`, case "The order of ties".
