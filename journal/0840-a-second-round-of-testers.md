# 840. A second round of testers

Four new testers were given `5deba89b`, or the code of an hour later, with the promises and the known bugs, as in [830](0830-testers-at-work.md). Each find has an entry `bug-ID-*.md`, but H181 and H182 share H180's.

| part | finds | what ran and held |
|---|---|---|
| the core | 5, G100 to G104. The worst rejected valid deletes during a backfill. | The black-box check, and 81 runs of other checkers, with about 675 faults, 890,000 answers and 12,700 writes. Of these 74 held. Five showed G101 or G5, one was very likely the checker's fault, and [one](0835-a-delete-that-seemed-to-pass-its-rule.md) most likely a permitted race. |
| the copy, the log and the records | 5, G150 to G154. The worst gave wrong rows for seconds after a `REPEATABLE READ` migration, and made every node copy again after an ordinary savepoint. | About 50,000 random statements on Postgres 15, 17 and 18, and about 140 damaged files. |
| the clients and connectors | 11, H100 to H110. The worst saved made-up values over Postgres's defaults, and dropped the fields of Svelte's classes. | 14,025 writes through three ORMs, under 73 faults, and 156,000 comparisons of queries. Real browsers and Next.js were not tried. |
| the operator's tools | 12, O100 to O111. The worst took back a `levada apply` without a word. | About 80 runs, with full disks, lost logs, upgrades and their rollback. |

**The fixes were tested in turn,** each batch by somebody new, and then the repairs. Again nearly every batch had caused new bugs. The fixes of H121 and G201 were undone, and those of H62, H107 and O10 were cut back or built anew.
The last repairs had no tester, and the testers found new bugs up to their last run.

**Leads that nobody followed,** besides those in 830 that did not become bugs.

- Once, a write to another table stalled for 42 s after Postgres crashed with a prepared `ATTACH PARTITION`. It did not recur in about 60 tries.
- With one log server down and the others' disks emptied, nothing was stored for 70 s.
- Revoking the membership of Levada's role had 107 writes rejected as `forbidden`, where they might wait.
- `levada status` says that all is well while a lone node's file differs from the stored rules.
- Objects that an upgrade makes belong to the login that ran it, which may trip a rotation of logins.
- The reconciler logs deadlocks with migrations. Nobody has checked whether the app can be the victim.
- One transaction with 60,000 subtransactions arrived 22 to 34 s late.
- One user's parallel prefetches can meet the limit on connections.
- Two tabs that send the same probe might wrongly conclude that their node is behind.
- `until: "complete"` may stay suspended if the client goes offline just after a snapshot.
- An upgrade of a dump from the last release may miss that the database is a copy (`meta.copied`).
- A tailer of the last release does not read `levada.touched`, so G153 can show while one holds the slot.
