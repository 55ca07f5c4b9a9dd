# FQ2. A damaged write that still parsed was saved

**Found by.** An independent tester of the fixes to devices.

**How it showed.** After a sector of 0xFF or a flipped bit in a queued write's text, Postgres got the garbled text, though the SQLite file had a sound copy.

**Cause.** Salvage took the table's value whenever it parsed.

**Fix.** Salvage reads both values. One that is not UTF-8 yields to the other. If two are left and they differ, the write is `unknown` and is not sent.
A record whose key is damaged was kept under both keys. The primary key's index now decides between them.

**Tests.** The last three of packages/client/test/salvage.test.ts.

**Cost.** A flipped bit in the copy alone can now make a write `unknown`. The old table then stays in the file until a logout, for a recovery tool.

**Not chosen.** A checksum on each write would tell which value is sound, but it changes what is stored.
