# An ordered search with a cursor omitted a vertex with several values

- **Found by:** the model that tested the queries of 0.4.0 (queries-1).
- **How it showed:** `or(has(score, gt(3)), hasId(a)).order().by(values(score)).by(id).limit(10)` lacked a vertex with the scores 3 and 7.
- **Cause:** The cursor discarded the posting of 3 as if it were the only value, and the verifier rejects every posting but the first.
- **Fix:** `SearchPlanner` lists the vertices with several values first whenever a cursor applies.
- **Cost:** Each such page reads those vertices. With `by(key)`, one that passes the filters fails the page, as it fails the sort in TinkerPop.
- **Test:** `QuerySemanticsTest`, case "A cursor keeps a vertex that has several values of the sort key".
