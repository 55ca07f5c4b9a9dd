# C40. A page that could not open its storage wrote ahead of what was queued there

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A write waited on the device. At the next load IndexedDB did not open, so the page worked in memory, and saved a later change to the same
column. The load after that sent the earlier write, which won. The same happened if the database opened but its first transaction failed.

**Cause.** Such a page is a client of its own, as another device is. It could not tell whether anything was queued.

**Fix.** A driver keeps a note apart from its database, of whether writes are queued: for IndexedDB, in `localStorage`. It is set before a write is stored, and cleared when the queue is empty.
A page that cannot read its storage looks at the note for each write, and rejects the write as `storage` while the note is set. So where storage never works, writes go on as before.
Without a note, as in a worker or in a new process with SQLite, the page must assume a queue, unless the error shows that there is no database.
A page's first transaction now only reads, so that a full disk does not hide the queue.

A leader whose storage fails later sends the queue that it has read first, and then clears the note. An attack found (C70) that any other such tab, and a leader with no stored id, reported the queue as `unknown` and wrote ahead of it.
They now reject new writes until the note is cleared. Writes that a failed leader had accepted in memory before it lost the lead wait for the same.
The attack also found (C72) that with SQLite, a disk that was too full for a first database had every write rejected, though nothing could be queued.

**Test.** packages/client/test/unread.test.ts, and "that cannot open their storage write only while nothing is queued there" in tabs.test.ts.

**Cost.** Such a page cannot write until a reload or another tab has sent the queue, or the user has logged out. A write that is made while the page loads takes one more transaction.
With C41, W65, K11 and C60, the bundle grew by about 1.1 KB. C70 added 0.2 KB.

**What lost.** To hold the writes would keep them only in memory, and lose them without a word when the page is reloaded to mend its storage.
To mark the queue as overtaken would give up writes that mostly conflict with nothing.

**A second attack** closed two gaps. The note was missing if `localStorage` was full. It is now there also while nothing is queued, with the same length, so that it needs no room later;
and where there is neither a note nor room for one, the page assumes a queue. And a SQLite file that is "malformed" had every write rejected for good. No later start can read its queue either, so the client now writes from memory.
See "know of a queue though localStorage was filled" in tabs.test.ts, and "whose file is malformed" in unread.test.ts. The cost is one key in `localStorage` until the user logs out, and with C82 0.1 KB of the bundle.
A tab that C70 holds up is never stuck past a reload or a logout, and its error says so.

**What was left open.** In each case a page saw the same in two histories. [C80 has since been narrowed](C80-a-cleared-note-was-taken-for-no-queue.md), and [C81 looked at again](C81-a-file-that-is-not-a-database.md).

- **C80.** IndexedDB does not open, and `localStorage` has room but no note. That is so on a device where IndexedDB has never worked, which must be able to write, and on one with a queue whose note the app has cleared.
- **C81.** SQLite says that the file "is not a database". That is so if its header is destroyed, and if an encrypted file has not been given its key, in which case the next start sends its queue. So the client rejects writes, and its error says to delete a damaged file.
