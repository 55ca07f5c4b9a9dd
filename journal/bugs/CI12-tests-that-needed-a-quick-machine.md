# CI12. Tests of the tailer that needed a quick machine

**Found by** reading the tests of `internal/pg` after [CI10](CI10-a-test-waited-for-a-tailer-that-no-longer-waits.md), and running them on overloaded cores, with random pauses in the tests and in Postgres's backends.

| test | how it could fail | fix |
|---|---|---|
| `TestAForgedBackfillThatNamesTheEpochIsNotReadWhole` | Postgres ended its stream, which had been silent for 2 s under the race detector. It could pause other tests' tailers too. | Its stream has no such timeout, and it runs alone. |
| `TestFillIsExactUnderWritesAndAcrossTailers` | By reading: it polled for the progress of a backfill of 2.5 s, which leaves no trace once it has ended. | It keeps the table's last row locked until both restarts are over. |
| `TestUninstallingRemovesTheFunctionsOfEarlierReleases` | It opened a connection for each of 348 functions, and with the pauses ran out of time. | It opens one. |

All three check what they did before. **Cost.** None.

**What remains.** Two tests are bound by the processor, and have two minutes for each case. Under the race detector on two cores, `TestMillionRowTransactionComesInPiecesAndCanBeCut` took 30 to 42 s,
and `TestRandomTransactionsAndMigrationsGiveOnlyCommittedVersions` 24 to 61 s. With 16 tests at once on four busy cores, both ran out of time. The tests' copy no longer formats a table's name for each row, which was a tenth of the latter's profile.
