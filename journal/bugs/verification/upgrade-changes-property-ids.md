# The upgrade changed vertex property ids

- **Found by:** an independent model that rechecked the query fixes.
- **How it showed:** `properties(k).hasId(neq(saved)).drop()` with an id from 0.2.0 dropped every value.
- **Cause:** To separate vertex `'EUR'` with key `'USD'` from the reverse, the first fix changed the ids of all vertices whose string id sorts before
  the key.
- **Fix:** Those ids are as in 0.2.0 again. On the server, two properties are equal only if their vertices are.
- **Cost:** A client that compares those two properties by id alone still takes them for one.
- **Test:** `VertexPropertyIdsTest.derivesTheIdsOfEarlierReleasesForAnyStringId`.
