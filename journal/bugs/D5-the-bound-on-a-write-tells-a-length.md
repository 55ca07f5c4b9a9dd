# D5. The bound on a write tells the length of what is hidden in its rows

What is left is now a limit, and an ordinary test shows what happens. The rest of this entry is from before that.

This is narrowed, and stays open.

**How it showed.** The rows that a write leaves behind may take 16 MiB. A user who may update a row pads a write until it is rejected, and so weighs that row: a hidden column in whole KiB, and a hidden row to the byte.

**Found by.** [The comparison of each promise with its first wording](D1-D7-exceptions-that-were-bugs.md).

**Cause.** The log carries whole rows, so the bound counts values that the write does not give.

**What was done** (internal/write/size.go). Each such value now weighs the power of two below its length, and at least 32 bytes, or 1 KiB in a column with a rule of its own. So the bound tells nothing about a value under 64 bytes,
or under 2 KiB in such a column, and of a longer one only its magnitude. Values are rounded one by one, since a user could push a rounded sum over a step by padding one column. That applies to readable rows too, which spares each update a test of the read rule.

**Test.** `TestTheBoundOnAWriteTellsOnlyTheMagnitudeOfAHiddenValue`.

**Cost.** A write can leave up to 32 MiB of rows, and a user can put up to twice the quota in the log, by values that are just under a power of two. A value of over 16 MiB still weighs its length.
A short or NULL value now weighs more than it is, so one write can update about 5,000 rows of a table that has a hundred text columns.

**Why no bound closes it.** An update of 30 bytes makes every node handle a row whose hidden value may have up to 32 MiB, and a message holds over 20,000 such updates. For the outcome not to depend on that value, one of two things must hold.

- The write is refused whatever the value is. Then a write may update only one row of a table with a hidden text, which refuses ordinary use.
- The write is saved whatever the value is. Then one message puts over 600 GB in the log, which stops everybody's sync. Pacing comes too late, since that is one commit. And Postgres would not finish it in the 20 s of an attempt, so `gave_up` would tell the same.

So some length must change some outcome, as `TestTheBoundOnAWriteDoesNotTellALongHiddenValueFromNone` shows. An app can avoid it by keeping the hidden value in a table that the user may not update.

**Not tried.** A client that resumes is sent a row again if only a hidden column has changed. That is not in the write path.
