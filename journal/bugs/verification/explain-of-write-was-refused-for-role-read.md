# `explain` of a write was refused for the role `read`

Found by an independent model that tested the clients.

**Symptom.** Status 403, although the manual requires only `read`.

**Cause.** The role check ignored that an explanation runs no traversal.

**Fix.** It exempts explanations. One whose argument is the result of a traversal does not count as such.

**Cost.** None.

**Test.** `AccessTest.explainsAWriteToAReadUserButDoesNotProfileIt`.
