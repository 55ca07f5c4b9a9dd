# FY4. A client waited for another file's (open)

**Found by.** An independent tester of the client and its bindings. The fix of TG5 had caused it.

**How it showed.** One user had two SQLite files in one process. While a client of a locked file was closing, a new client of the other had no storage for 30 s.

**Cause.** Turns go by the database's name alone, since an app may make a driver for each client.

**Why it is open.** We built no fix. A driver would have to name its file, which SQLite tells only after the turn has been taken. Turns by driver lost writes, which is worse, so that fix stays.

**Test.** packages/client/test/fy4.known.ts is expected to fail.
