# A resend across the upgrade from 0.2.0 was refused as a different write

- **Found by:** an independent model that tested the drivers. No release had the bug.
- **How it showed:** Keyed bytecode that 0.2.0 had committed got "this one was not applied" from 0.3.0, if it had `hasId(vertex)`, or a sort after a
  child traversal with a sort or `unfold()`.
- **Cause:** The fingerprint hashes the normalized steps, and two fixes changed the normalization: where tie breakers go, and ids in place of elements.
- **Fix:** Such a write also has the digest of its steps as 0.2.0 normalizes them, so a resend matches in both directions. On about 33,000 generated
  traversals, the fingerprints include the one that 0.2.0 computes.
- **Cost:** A keyed write with a sort is copied and hashed once more. A later change of the normalization needs the same care.
- **Test:** `QueryDigestTest.matchesBytecodeThatThePreviousReleaseStored`.
