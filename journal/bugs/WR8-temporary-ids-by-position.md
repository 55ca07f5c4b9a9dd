# WR8, N20. A temporary id reached another row

**Found by.** Independent testers of writes and of the known limits.

**How it showed.** A mutator added the tasks "junk" and "precious", in another order on the backend. A delete of "junk" by its temporary id removed "precious".

**Cause.** Ids were matched by position, which `Promise.all` or another user's change could alter. A replay on the device could move them in the same way.

**Fix.** The write carries the rows of its first guess. The backend and each replay match their rows to those ([1311](../1311-matching-temporary-ids.md)).

**Tests.** packages/server/test/temporary-ids.test.ts, client/core/match_test.go, internal/write/vetted_test.go, and testdata/matches.json in both clients.

**Cost.** A write is longer by a short form of its new rows. A later write fails if its row cannot be told, or was first shown by a replay.
