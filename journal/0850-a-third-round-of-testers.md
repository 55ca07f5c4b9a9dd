# 850. A third round of testers

Three new testers were given `789b465e`, with the promises and the known bugs, as in [830](0830-testers-at-work.md). They found 31 bugs, each of which has an entry `bug-ID-*.md` or shares one.

| part | finds | what ran and held |
|---|---|---|
| the core | 9, G300 to G308. The worst stopped writes and copies for an index on an SQL function, and all sync for a standby that had only reconnected. | 19 of 21 runs of the black-box check, with 569 faults. 46 runs of other checkers, with 80,000 answers, 408 migrations and 407 faults; five raised flags that the tester put down to the harness or to documented behaviour. |
| the clients and connectors | 12, H300 to H311. The worst saved made-up values over confirmed ones after an upsert, and shifted times after a migration. | 15,980 queued writes in Chromium and Firefox, under 307 faults. Vue, Svelte, Solid and Next.js were only read. |
| the operator's tools | 10, O300 to O309. The worst aborted the app's index builds and migrations when an epoch began. | About 100 runs and 58,000 saved writes, with 66 restores and 22 failovers. Seven more failovers lost writes, apparently because the script had given the standby a slot that did not exist; with that mended, nine of nine held. |

**The fixes were tested in turn,** each batch by somebody new, and then the repairs. Those testers found 37 more, of which 24 were caused by a fix.
The fixes of G303 and W163 were undone, and those of G300 and O34 were cut back. G500, H436, H501, H601, H602, O450 and O502 came with fixes that stay, since the old bug was worse.
The tester of O500 and H600 found nothing, but every other tester found new bugs, so there are very likely more.

**Leads that nobody followed,** besides those in 830 and 840 that did not become bugs.

- Under the default isolation, a mutator that locks a parent row did not prevent a double booking. That was seen once.
- With synchronous SQLite, making a client just after an unawaited `close` once fell back to memory, and rejected a write.
- Saving a whole row whose relation is named like a column was once rejected.
- By reading, Express 4's `body = {}` breaks `toNodeHandler`, and an ORM's `read only` mode is ignored.
- Rolling back to `d1adc2d` stopped mutators, and then sync.
- `levada status` says nothing of a lost `--records` database.
- By reading, a lone node's apply at its start does not wait for standbys, and a backup of files from before `pg_upgrade` closes no table.
- A superuser's `levada apply` that upgrades also creates the event triggers, without being asked.
- A data-only restore in one transaction twice aborted under load, and nobody found out why.
- Nobody tried silent connections to the log at a start, triggers that swallow Levada's lock timeouts, or steps of Postgres's clock.
