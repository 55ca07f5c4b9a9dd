# G6. With `standard_conforming_strings = off`, no node started

**How it showed.** With that setting on the database, a node logged "invalid byte sequence for encoding UTF8: 0x00" for ever.

**Found by.** A tester of the core, who also saw by reading that `levada.claim` would misread its ticket.

**Cause.** The installed SQL had backslashes in plain literals: `'\x00'` in `levada.in_utf8`, and patterns in `levada.read_ticket`, `levada.claim` and `levada.with_triggers`.

**Fix.** Those literals no longer depend on the setting, since a function's body is read in its caller's session, which may be the app's. The sessions that read Postgres also switch the setting on.
The sessions of writes leave it as it is, because the app's triggers may rely on it.

**Tests.** `TestADatabaseWithoutStandardStringsIsFollowed` and `TestABackendWithoutStandardStringsCanClaim`. Both fail without the fix.

**Cost.** None.
