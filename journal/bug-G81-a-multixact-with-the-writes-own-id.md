# G81. A multixact passes for the transaction that has its number (open)

**How it shows.** `levada.changed_here` is true of a row that another transaction has changed, if the row's `xmax` is a multixact whose number is the id of the write.
By reading, the write then counts that row as granting it although a revocation has just changed it. No test shows a whole write doing so.

**Found by.** The developer who fixed [W102](bug-W102-a-row-that-could-not-be-locked.md), by reading.

**Why it is open.** SQL cannot ask which kind of id an `xmax` is. To say no whenever both readings are possible would not do: where the multixacts' counter is ahead, every transaction's id is also a multixact's,
and a write whose trigger changes its granting row would never be saved. We built no fix.

**Test.** `TestAMultixactIsNotTakenForTheTransactionWithItsNumber` makes the two counters meet, and is expected to fail.
