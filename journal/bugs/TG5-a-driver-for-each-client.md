# TG5. With a driver for each client, clients took no turns (partly open)

**Found by.** An independent tester of the fixes to devices. `f057d1b2` has it too.

**How it showed.** The manual's example for Node made a driver for each client. An older write then overwrote a later one, a logout deleted the next client's write, and another name synced on after a logout.

**Cause.** Turns and logouts knew a device by its driver.

**Fix.** Turns go by the database's name alone, and a new client waits for all that are closing. The example now makes one driver for each file.

**What is left.** On a server runtime, a logout ends only the clients of its own driver. Another file may be another device, whose client must run on.
Only `PRAGMA database_list` could tell. Its answer comes later, and a client that is made just to log out never asks, so we did not build that.

**Tests.** The two about a client's own driver in packages/client/test/logout.test.ts. packages/client/test/tg5.known.ts is expected to fail.

**Cost.** If one process has the same user and name in two files, a new client of one waits for a closing client of the other. After 45 s it takes the storage from that one, as it would in its own file.
