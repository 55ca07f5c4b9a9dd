# H23. A long read of the SQLite file held the client up for minutes

**How it showed.** Another program kept a read open. The client sent no write for 120 s, where the documents say 30.

**Found by.** A tester of the fixes to the client's storage.

**Cause.** With [a rollback journal](H4-deletions-fail-on-a-full-disk.md) a reader blocks commits, and [the wait for a lock](../../docs/storage.md) was counted for each statement. A client tries four commits as it leaves its storage.

**Fix.** For 30 s after a wait that was in vain, a statement on that connection waits only 50 ms. Each such failure renews the period.

**Test.** "a lock that is never given up is waited for once" in packages/client/test/shared-file.test.ts. With a real reader, the write was saved after 30.3 s.

**Cost.** A read of over 30 s still holds the client up for 30 s and ends its storage until the next start, which it did not with a write-ahead log. That is the price of the fixes for H4 and H8.
