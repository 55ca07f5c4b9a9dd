# GD2. A first session rule left a user's rows shown

**Found by.** An independent tester of access rules.

**How it showed.** A connected user failed the app's first session rule as it was applied. The socket closed, but the queries kept their rows.

**Cause.** Rows were taken only from a group whose gate had once held. One that had needed no gate was refused like a newcomer.

**Fix** (internal/engine/hub/session.go). A live group that a new schema gives its first gate counts as having had a session.

**Test.** `TestAFirstSessionRuleTakesAwayTheRowsOfThoseWhoFailIt`.

**Cost.** Such a socket stays for the usual farewell of 200 ms.

**What it left.** `refreshSession` still clears `held`, so a session that ends during a token's renewal may leave rows shown.
