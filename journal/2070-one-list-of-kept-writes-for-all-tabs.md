# 2070. One list of kept writes for all tabs

## Problem

After a restore, Postgres now *holds* a queued write that was made on something it has lost ([2020](2020-postgres-holds-a-write-inside-its-claim.md)). The device then has the only copy of that write.
Until now a failed write was handed to a listener once and deleted. A browser adds three difficulties: several tabs share the storage, any of them can die at any step, and the disk can be full.

## Decision

The queue and the list lie in one store, and a write moves between them in one transaction.

- **Onto the list** it goes in the commit that stores its outcome. The ledger is told that it may forget the verdict only afterwards.
- **A retry** deletes the kept record and adds the queued one. A tab that finds the record gone adds nothing, so two tabs that retry at once queue the write once. The tabs need no message and no leader for that.
- **A full device** settles its queue by deleting writes, since it has no room for outcomes. It leaves a held write where it is, and does not acknowledge the verdict, until there is room to list it.
- **A tab that has gone on in memory** refuses to retry a write that the device lists. It could not take the write off, so a reload would offer it again.

## Options for telling tabs of a change

| option | why not |
|---|---|
| Read the list in every transaction | A following tab would read up to 100 rejected writes of 1 MiB with each patch. |
| An index of the list in one record | A discard would need room, and one damaged record would hide every held write. |
| A counter of changes | A discard would need room. |
| **A random stamp, which a discard deletes** | Chosen. With no stamp, tabs read the list each time, until the next commit writes one. |

## What a real id needs

A write that gets a real id in the place of a temporary one carries the basis of the patch that brought it. We expected that to replace both older mechanisms.

It does replace the list of lost inserts, which compared each write's values with ranges of ids. It does not replace asking the ledger which inserts have survived ([925](0925-temporary-ids-that-survive-a-restore.md)).
`realId` and a pending write's guess use real ids without passing through Postgres, so they would go on naming a row that is now somebody else's. We built one alternative, which hid every real id after any restore. It was safe, but a page that
had a surviving row's temporary id lost that row, and the black-box check's `real-ids` would have had to be weakened. So a hello still names its former ids. A forgotten id keeps its basis, so a write that needs it is held and not rejected.

A retry keeps those bases too. Such a write is therefore held again, and the app must make it anew. Dropping them would let it reach whichever row has the id today, which no person had been shown.

## Writes without a basis

| the write was made | its basis |
|---|---|
| before the tab had read the stored rows | the stored position, which is put in before the write is stored |
| before the device's first patch, while the leading tab was open | that patch |
| before the first patch, by an earlier start | none, so it passes only in the first generation: a backup of the device may have it |
| by an earlier release | the position that the release had stored |

## Two holes that tests found

- **A backup from before the verdict.** The device hears `held` and acknowledges it, and is then overwritten by a backup in which the write is still queued. The ledger has dropped the entry, so the write ended as `unknown` with nobody keeping it.
  Such a device now takes a new id and sends the write again with its origin. Postgres answers `held` if it still has that origin as held, and otherwise `restored`. Listing every such write as "maybe saved" would have been simpler, but would offer the user writes that were saved.
- **`restored` stood for too much.** Any entry with that code made all earlier writes without an entry unknown. That was right while only a backup's first writes could get it. A refused retry gets it behind ordinary saved writes, so only the ledger's first entry now counts that way.
