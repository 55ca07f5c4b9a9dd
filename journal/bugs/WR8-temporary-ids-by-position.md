# WR8, N20. A temporary id reached another row

**Found by.** Independent testers of writes and of the known limits.

**How it showed.** A mutator added the tasks "junk" and "precious", in another order on the backend. A delete of "junk" by its temporary id removed "precious".

**Cause.** Ids were matched by position, which `Promise.all` or another user's change could alter. A replay on the device could move them in the same way.

**Fix.** The write carries the rows of its first guess. The backend and each replay match their rows to those ([1311](../1311-matching-temporary-ids.md)).

**Tests.** packages/server/test/temporary-ids.test.ts, client/core/match_test.go, internal/write/vetted_test.go, and testdata/matches.json in both clients.

**Cost.** A write is longer by a short form of its new rows. A later write fails if its row cannot be told, or was first shown by a replay.

**What stays open (N20).** A row that differs only in numbers or times: packages/server/test/n20.known.ts. In each of two histories, the device has read a row with 9 and shown `{n: 10}`. The backend reads another row with 499, and inserts `{n: 500}`.

1. `n` is the next free number. The row is the user's, and its queued edit must be saved.
2. `n` is a bill's amount with a fee of 1. The row pays another bill, and its queued delete must fail.

The code, the reads, the writes and the types can all be the same. Only what `n` means differs, so the app would have to say that. To fail both [lost ordinary edits](FH5-an-equal-number-passed-for-a-copy.md).
