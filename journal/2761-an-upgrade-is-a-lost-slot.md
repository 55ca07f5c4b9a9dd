# 2761. An upgrade is a lost slot

**The problem.** An upgrade of the schema `levada` dropped the epoch, "since the functions that made it are replaced". Every node then copied the tables again, which takes minutes at the target, and no client had an update meanwhile (N32).
Yet nothing in a copy of `cfea3f0c` is wrong for the next release. Its manifest only lacks the line.

| option | result |
|---|---|
| Keep the slot too | There would be no gap. But the new tailer would give again some commits that the old one has given, and must make the same schemas of them. Nor can a new node read the old batches that follow its checkpoint. |
| A new epoch, whose copies are [forks](1142-a-forked-copy-is-a-draft.md) of the last | It scans every key, and every client resumes as after a restore. |
| Publish batches of both formats for a while | An old node would serve new commits under its former line, which is the hole that [the fence](2000-a-fence-before-each-delivery.md) closed. |
| **Keep the epoch, and give up the slot** | Chosen. |

The upgrade puts the epoch's row back, marked as waiting for a slot. All else is what follows any lost slot. A tailer makes another, and takes the latest notes. Each node meets the gap and [repairs its copy](2760-a-repair-costs-what-changed.md).
All that the new release writes comes after the gap, so the two releases need not agree on a batch or a schema. If the event triggers or the publication have changed too, the epoch ends as it always does.

Three things had to be added:

- **The tailer takes even an unchanged note again.** Another release may make another table of the same note.
- **A copy's past is proved by its line.** A repair used to need a run of Postgres that had the copy's version, which a restarted node knew only if Postgres had not restarted since its first copy. The fence answers that exactly, so this limit is gone.
- **A copy of format 10 has no line.** The old release kept its last commit and that run in a file beside the copy. It counts if the copy is at that very commit.

A release that changes the cells, or mends a bug that left wrong rows, must raise the version from which epochs are kept, in `install/sql/20-tables.sql`.

## Figures

In `make upgrade`, the first new node was current 1.3 s after its start, of which the upgrade of the schema took 0.5. With 50 million rows, between two later builds, the repair took 0.9 s on an idle database.
The nodes that had been running were current 12 s after their start, of which they waited 9 s for the log's servers, which had been restarted with them. We did not upgrade from `cfea3f0c` at that size.

## A wrong guess

`make upgrade` passed, and an upgrade under the lab's load still ended the epoch. The script's own statements fire the event triggers. The old handler then called a function that the script had just dropped, and reported that a migration could not be noted.
That had always been possible, and had never mattered. The script now begins by replacing the handler with one that does nothing.

## What is left

**The nodes of `cfea3f0c` cannot read the new log.** From the first new process on, their clients get no updates. Such a node used to hand them over after about 3 s. It now takes itself to be repairing, and keeps them for 20 s.
So `make upgrade`, which waits for that after the first node, went from a longest wait of 4.2 s to 24 s on its tiny database. The procedure is therefore to restart all nodes together. Later releases that keep the log's format can be rolled: an old node then repairs its copy, and goes on.
