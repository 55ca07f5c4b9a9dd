# C41. A temporary id that is kept across a reload and 500 later inserts is saved as a number

**How it shows.** An app keeps a temporary id of the TypeScript client, makes 500 further writes with ids, is reloaded, and then uses that id. Unless a
foreign key stops it, Postgres gets the 16 digits. With storage in memory, or for an insert that was refused on the spot, the reload alone is enough.

**Cause.** A temporary id is an ordinary number, and the device remembers only so many. This is what remains of C2.

**Test.** packages/client/test/c41.known.ts. The bug is open.

**What lost.** The Go client saves the spans of its forgotten ids, which are dense. Here each write takes a million numbers, so after 100,000 writes the spans
would reject one in 100,000 of an app's own random 53-bit ids. To count only the slots of the serial tables would make that rare, and has not been tried.
Nothing can help a page with no storage.
