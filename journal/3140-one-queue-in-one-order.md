# One queue, in one order

## The problem

A write that waited for its file lay on a shelf beside the queue, and later writes passed it unless they seemed to depend on it ([3000](3000-a-write-waits-on-a-shelf.md)).
"Seemed" was a list: the same row, a relation to it, its key among a mutator's arguments. Four testers each found cases that the list lacked, all in plain use:

| the later write | what happened |
|---|---|
| edits the row, whose key the app had spelled otherwise | Both were saved, and the older text won. |
| deletes the folder out of which the waiting write moves a note | The cascade took the note. |
| is a mutator that sums expenses, one of which has a photo | An invoice of 1,000 was saved as 100. |
| deletes a row that the waiting write inserts, and that existed unsynced | The delete was reported as saved, and never sent. |

The shelf was also a second place for writes, which the code for a full device, for previews and for tabs without attachments did not know of.

## Options

| | why it lost |
|---|---|
| Mend the list, by comparing keys as the replica does. | It ends the first row of the table. Triggers, cascades and a backend's reads are hidden from a device. |
| Let a write pass only if it is shown to be independent. | Nothing can be shown, for the same reason. A trigger on any table may read any other. |
| Let the app say which writes may pass. | The app's author has the same blind spot, and the shelf stays. |
| **No write passes.** | Chosen. |

## The design

A write is queued when it is made, with the keys of its files in its body. The *list of files* is one record beside the queue, and each tab reads both in one transaction.
The outbox sends a write once the list has all its files as uploaded. If one has failed, it sends the stand-in that already served for a write that lacks an id. So Postgres rejects the write, and it is kept like any other. The node did not change.

- **The write is stored before its bytes.** Copying 50 MB first would have kept later text in memory for seconds. The list names the tab that copies, and the others mark the file as lost when that tab's lock is freed.
- **Only the ledger settles.** Rejecting a cancelled write on the device would tell the app sooner. But a backup of the device, or the first try of a retry, may have been saved. A cancelled write is only taken off the screen.
  The exception is a file that the browser says will not fit. Its write is refused before it is queued, while the user can still take the photo again.
- **A file that the list lacks has failed.** The other reading, "uploaded and deleted", would let a damaged list send rows without files. That needs two rules. Queueing a write puts its files on the list and raises the list's revision,
  in the same transaction. And a tab deletes unnamed files only at the revision at which it last read the queue.
- **A full device** may have no room to note an upload. The tab then assumes it, and passes the turn to upload on, so that the leader comes to know.

The first version looked a file up again when it stored the write. A row that was saved whole just after its photo was then rejected, if the file was deleted in between. The write now remembers what it saw.

## The former shelf

An older tab would send a queued write before its upload, so IndexedDB and SQLite have format 3. A client empties the shelf into the queue at its start, in one transaction.
Each write goes before the unsent writes that its own launch made later, which restores the order that the user saw. Between launches no order was recorded, so there it goes to the end, as that release would have sent it.

Raising the format shuts out the old tabs of every `name` in the store, and those go on in memory unless a note in `localStorage` tells of a queue. That release made no note of its shelf, so the upgrade's transaction does.
The empty databases that keep out format 1 stay at version 2, since another app on the origin may still open them.

## What it costs

**Availability.** Text that is saved after a photo waits for the photo: 3 MB at 256 kbit/s hold it up for 94 s. While the file server is down, nothing of that device is saved, as when a backend is down. `status.waitingFor` says why, and any tab can cancel the file.
A row that is deleted before it is sent still has its file uploaded. An `upload` that awaits a write now waits for itself, until its try is given up with an error that says so.

## Left

Each change rewrites the list, which bounds it to 1,000 waiting files.
