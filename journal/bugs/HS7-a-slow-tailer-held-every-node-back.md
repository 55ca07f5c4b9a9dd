# HS7. A slow tailer held every node back

**Found by.** An independent tester of the cluster.

**How it showed.** The slot holder's link to Postgres carried half of what the app committed. All clients fell ever further behind, beside a second tailer that was current.

**Cause.** The second stayed silent while the first's commits kept coming, in case it was the log that was overloaded.

**Fix** (internal/changelog/broadcaster.go). The second now asks its server of the log twice a second. If that answers at once, the lateness is the first's, and the second speaks.

**Tests.** `TestSecondSpeaksForAFirstThatSteadilyFallsBehind`. In one run of the tester's case, a client was at most 0.3 s behind.

**Cost.** Two pings a second.

**A second cause.** With awaited standbys, a migration waited for a row of `levada.revision` that only the slot's holder wrote. The second now writes it too, unless the slot is being replaced (`TestTheSecondTailerPassesAMigrationAloneBesideAStandby`).
The slot stays with the slow machine, and keeps WAL until that catches up.
