# A twin for the queue

A native app's unsent writes were only in its SQLite database, beside rows that can be fetched again. Testers lost them in four ways, each by damage to one place: a page of the log, the file's length, a count of cells, and the first page.
Most of that damage was not to the queue at all. It only made SQLite refuse the file, or forget the later part of its log.

| option | why, or why not |
|---|---|
| Read a damaged file with `writable_schema`, and treat more of SQLite's codes as damage. | That mends two of the four. A bad page in the log still hides all later commits. |
| Move the queue to a database of its own. | A write must leave the queue in the commit that brings its rows, and two logs do not commit as one. Damage to that file would still lose it. |
| **Keep a second copy, in a plain file.** | Chosen. The database stays the only place where a commit happens, and its format is unchanged, so there is nothing to migrate. |

After each commit, the entries that it changed are appended to the file `queue`, with a checksum. That file is never flushed, so a write waits for nothing more. It is written anew at each launch, and when it has more than doubled.

At a launch, the twin wins only if the database's entries fail their sum, or have seen fewer changes of the queue. The database is then built anew, without rows. To the node, a twin that is behind is like a restored backup, which it already handles.
The count in the file `flushed` stays, and tells of a loss if both copies are short.

The twin must come second. If it were written first, a kill between the two would leave it ahead, and the app would lose its rows for no damage at all.

## What it showed, and costs

The seeded test changes a bit, clears a page or cuts a file, 800 times, in stores that were killed or closed. Nine seeds lost no write, and each store then took further writes.

With 100,000 rows on four shared cores, a write under four queries took 1.40 ms before, and 1.41 and 1.54 ms after. Offline it took 0.7 to 0.95 ms before, and 0.85 to 1.4 ms after. That includes the system calls of EXT9's fix.

A store that no launch of this release has opened has no twin, and gets `damaged` as before. The twin keeps the text of saved writes until it is next written anew, as SQLite's free pages do.
