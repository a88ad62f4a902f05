# Text that is not UTF-8 was stored changed

Found by a model tester (0.4.0-clients-7).

- **How it showed:** From Go, two Latin-1 addresses became one value with U+FFFD, and a search returned the other account.
- **Cause:** `new String(bytes, UTF_8)` replaces malformed input. TinkerPop's character serializer does too, and Jackson accepts overlong sequences and encoded surrogates.
- **Fix:** GraphBinary strings, characters and template gaps, JSON requests, the JSON of operator commands and the parameters of `/changes` are refused unless they are UTF-8.
  The loader and text templates already refused it. [Passwords](different-passwords-were-equal.md) followed later.
- **Cost:** One `indexOf` for each GraphBinary string, which is constant for Latin-1 text, and one pass over JSON that matches no template.
- **Tests:** `MalformedTextTest`, `ChangeFeedTest.refusesABadParameter`.
