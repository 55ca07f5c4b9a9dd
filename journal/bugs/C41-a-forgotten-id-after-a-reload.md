# C41. A temporary id that was kept across a reload and 500 later inserts was saved as a number

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** An app kept a temporary id of the TypeScript client, made 500 further writes with ids, was reloaded, and then used that id. Unless a
foreign key stopped it, Postgres got the 16 digits. For an insert that was refused on the spot, the reload alone was enough.

**Cause.** A temporary id is an ordinary number, and the device remembered only so many. This is what remained of C2.

**Fix.** Each page stores the spans of the ids that it gives out. A span is the first and the last id of one run of the app in one table's slot, and covers only those places in
each block that the run has used. So 100,000 single inserts cover 100,000 numbers, and an app's own random number is all but never taken for one. The check is made when the write is sent,
since a page can write before it has read its storage. The Go client has had such spans since C2.

**Test.** packages/client/test/forgotten.test.ts.

**Cost.** One more record in storage, of at most 2,000 spans, which is written with each insert that takes an id.

**What lost.** An id could carry its own check, and need no storage. But 16 digits have no room for a check, a random start and a block together: about one in a million of an app's own
numbers would be rejected. So to a page with no storage an earlier page's id is an ordinary number, as it is to another device. Nothing there differs from a number that the app chose.
That is open as C71, [since narrowed](C71-a-temporary-id-without-storage.md), and packages/client/test/c71.known.ts shows it.

**What an attack tried.** 40,000 Snowflake ids, random numbers of 16 digits and times in microseconds, after 1,100 inserts: none was taken for a temporary id.

**Why a check in the id does not mend C71.** Whatever the check, the share of an app's own numbers that a page takes for ids is the number of ids that any page of the user could have given out, over the 4 × 10¹⁵ that there are.
A hash of the user only moves that set. Today's 2 × 10⁹ starts, ten tables and only the first id of each write already make it 5 in a million, and all 1,000 ids of a write 5 in a thousand. Such a number, perhaps a card's or an order's, could never be saved by that user.
One in a billion would leave 400 blocks. Two runs would then share blocks, and a write would get the real id of another row, which is worse than C71. Longer ids do not fit in a double, and an `int4` key is read as one.
