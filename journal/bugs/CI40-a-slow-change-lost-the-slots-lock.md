# CI40. A slow upgrade or change of rules lost the slot's lock

**Found by** reading the other holders of that lock after [CI11](CI11-uninstall-lost-its-own-session.md).

**How it showed.** In a test, a tailer took the slot 3 s into a change that `Installation.Alone` ran. A node with its own log upgrades the installation and applies its file that way.
So a process that started during a slow change, such as one that waits for a table, could serve beside it.

**Cause.** The change runs on other connections, and Postgres ends the lock's session after 3 idle seconds.

**Fix.** The session is kept in use while the change runs. The other holders were read: `DropSlot` works on the lock's own session, and `Tail` and `Uninstall` already keep it in use when they do not.

**Test.** `TestNoTailerTakesTheSlotDuringASlowChange`.

**Cost.** Four empty queries a second during the change. A process that freezes for 3 s still loses the lock, which is what the timeout is for.
