# FL4. Rows that look like copies each wait a round trip

**Found by.** An independent tester of the last repairs.

**How it showed.** 600 inserts took 47 s on a link of 100 ms, against 4 s, if every second one spelled out a default that the one before had left out.

**Cause.** [FF5's fix](FF5-a-copy-saved-a-former-default.md) cannot tell such a row from a copy.

**Decision.** We keep that fix at this cost, which the manual now states. The queue still drains in time proportional to its length, as one with temporary ids does, and the fix keeps a row that should be private from being saved as public.

**What could lower it.** Only the first such write needs to wait, since the device then knows the present defaults. That was not built.
