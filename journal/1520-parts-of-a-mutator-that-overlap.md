# Parts of a mutator that overlap (undone)

Replaced by [2090](2090-a-mutators-connection-has-one-owner.md).

**Problem.** The parts of a mutator share a connection, so Postgres keeps none from another's lock. The handler found locks only in SQL text ([TD2](bugs/TD2-an-update-passed-a-lock-of-its-own-mutator.md)), and took code for the holder's by the answer that had set it off ([FH1](bugs/FH1-a-transaction-waited-for-itself.md)).

**Options.** We built only the last.

- **A transaction owns the connection from its `BEGIN`.** That is simplest. But any transaction that awaits a part beside it would hang, though they share no table.
- **It owns the connection once Postgres shows a lock.** Each insert with a foreign key takes one, so this hangs nearly as often. And a lock that the connection has already leaves no new trace.
- **Run as before, and again in turns if the order has shown.** Postgres counts each table's scans and writes. A part has passed a transaction if it has changed or locked a table in which that may hold a lock. The order shows if the holder then uses what the other has written, or writes what it has read, without having awaited it.

In the second run, a transaction goes first from its first statement. Its own code is whatever its `BEGIN` has set off. A lock in the text still counts at once, as the manual has promised.

**Cost.** One more query for each transaction, and for each change of part while one is open.
Postgres counts by tables, so transactions that each update a different row of one table twice also take turns. Their waits for other services then add up, and count against Prisma's timeout. One that awaits such a part, but only after it has ended, is rejected with a message.

**Why it is undone.** The code is in commit 7acd7084. An independent tester of the fixes found [four ordinary mutators](bugs/FN1-ordinary-mutators-hung-or-lost-an-update.md) that it broke. Three of those refute its premises:

- **`BEGIN`'s answer does not mark a transaction's code.** It marks too little if the ORM sends one more statement before it calls back (FN1). It marks too much if there is no callback: the whole rest of the mutator (FN2). To widen the mark for the one makes the other worse.
- **Taking turns is not harmless.** Counts by table report overlaps that are none, and in turns a transaction that awaits another hangs (FN4).

So no one change ends them. They take plainer code than TD2 and FH1 do, and both of those are open again. A next try needs to know rows, and not tables, and must pass the four tests.
