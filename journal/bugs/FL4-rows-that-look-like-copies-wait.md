# FL4. Rows that look like copies each wait a round trip

Replaced by [2131](../2131-a-pending-row-shows-only-what-was-given.md).

**Found by.** An independent tester of the last repairs.

**How it showed.** 600 inserts took 47 s on a link of 100 ms, against 4 s, if every second one spelled out a default that the one before had left out.

**Cause.** [FF5's fix](FF5-a-copy-saved-a-former-default.md) cannot tell such a row from a copy.

**What failed.** We let one write's outcome vouch for the defaults of all that were queued with it. The tester's case then took 1.2 s, in 2 round trips for 51.
But a migration can commit between that outcome and a later insert, and a private row became public ([FN6](FN6-a-shared-wait-saved-a-former-default.md)). One wait for each table would only narrow that window. So we undid it, and the bug is open.

**What could fix it.** The node would have to compare the defaults inside the write's own transaction. That was not built.

**Test.** packages/client/test/fl4.known.ts, which is expected to fail.
