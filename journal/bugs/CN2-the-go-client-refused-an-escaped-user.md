# CN2. The Go client refused its own user's token

**Found by.** An independent tester of the Go client and the connectors.

**How it showed.** With `User` set to `josé`, the client stopped as `wrong_user` if the token's JSON escaped the last letter.

**Cause.** It trimmed the quotes off the raw JSON of `sub`.

**Fix.** It decodes `sub`, and still knows a state that was saved under the escaped spelling.

Without `User`, a client on another user's state also showed that user's rows, and kept their group. It now drops both at its first token. With another `User`, it no longer reports the last user's outcomes.

**Tests.** `TestAUserIsTheSameHoweverItsTokenEscapesIt` and `TestAnotherUsersTokenTakesTheSavedRowsAndGroupAway`.

**Cost.** None.
