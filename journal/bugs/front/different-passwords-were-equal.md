# Different passwords were equal

Found by a model that read the code.

- **How it showed:** A password that `user add` read in Latin-1 was stored with U+FFFD, and any other malformed byte in that position logged in.
- **Cause:** Both the command and the server replaced malformed UTF-8. HMAC also pads its key with zero bytes, so trailing U+0000 in a Basic header made no difference.
- **Fix:** The server refuses credentials that are not UTF-8 or have U+0000, and `user add` refuses both characters. A stored password with U+FFFD still works if the client sends that character.
- **Cost:** A user whose client sends malformed bytes needs a new password.
- **Tests:** `CredentialsTest`, `UserCommandTest.refusesAPasswordThatIsNotUtf8`.
