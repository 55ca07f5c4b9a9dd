# 830. What independent testers found

Three testers who had not written the code were each given `133ab6a7`, the promises and the known bugs. They used the real programs, as separate processes, and wrote checkers of their own.
Each find has an entry `bug-ID-*.md`. The letter says whose it was.

| part | finds | what ran and held |
|---|---|---|
| the core (G) | 7. Six rejected valid writes, and one kept a node from starting. | 62 runs on Postgres 15, 17 and 18, judged by replay in Postgres: 56,483 commits, 668,830 answers, 13,759 writes and 404 faults, with no wrong answer and no lost or repeated write. Seven more runs failed by the tester's own harness, or by documented behaviour. |
| the clients and connectors (H) | 19. The worst: a mutator saw a table as empty during a migration, and a full disk let an earlier write undo a later one. | Ten runs in Chromium and Firefox, with about 13,800 writes. Real ORMs, Next.js, and the Go client under faults were not tried. |
| the operator's tools (O) | 13, nine of them in restores. The worst applied writes twice, and sent an excluded column. | Upgrades from two earlier builds, recovery to a point in time, `pg_upgrade`, `pg_rewind`, and 169 failovers. |

**The fixes were tested in turn,** each batch by somebody new. Nearly every batch had caused new bugs, which have IDs from 20 on. Three fixes were undone, because what they broke was worse than what they mended: those of W100, H16 and H18, and a part of H50's.
The testers still found new bugs in their last runs, so there are surely more.

**Leads that nobody followed.**

- Replacing all three log servers under new names left JetStream down, once.
- A failover may take back a `levada apply`. That was since fixed with [O10](bugs/O10-a-backup-brings-back-its-rules.md).
- A dump without the schema `levada` may fail to restore if a table has the trigger `levada_generated`.
- `logout()` waits while another tab shows a dialog.
- In Chromium on a full disk, the database once came back empty, without its queued writes.
- A hand-over from a busy node can overshoot: nearly all clients go to the calm node, which then falls behind.
- A write just after `SET GENERATED BY DEFAULT` was once rejected as `bad_write`.
- A backup with the present `installVersion` but an older ledger may keep its old functions after a restore.
- A tab with a slow `token` can take the lead after another tab's later `refreshToken()`.
- On Postgres 18, a table with a generated column and no primary key may change its key when it is made anew.
- `lock_timeout` may add up over many tables that share one enum.
