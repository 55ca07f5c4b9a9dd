# O432. A record database behind a pooler was refused

**How it showed.** With `--records` pointing at PgBouncer, every login failed with "unsupported startup parameter: tcp_user_timeout". No release had this bug.

**Found by.** A tester of the fix of O306, which caused it.

**Cause.** That fix sent four more settings with each login.

**Fix.** The sessions for records set them after the login, and only if the process id that the login reported is the session's own, which it is not behind a pooler. The test is `TestKeepalivesAreSetAfterTheLogin`.

**Cost.** One more round trip for each new connection to the record database.
