# RN3. A rename in a table's copy was not seen (partly open)

**Found by.** Its author, while mending RVB7, and an independent tester of the repairs to names.

**How it showed.** Two columns were swapped in the copy that then replaced their table, and nobody was asked. Without event triggers, a column that was renamed in the transaction that replaced its table lost its former name. The tester also saw that between a restore and `resume`, and in three of six runs just after an upgrade and a restore, for which no cause is known.

**Cause.** A copy has other column numbers, so it took over by names. Levada did not watch a table before it was synced, and a poll sees only a transaction's end.

**Fix.** The event trigger runs with the snapshot from before its command, so it can read a renamed column's former name. It keeps that for tables that are not synced, and a copy takes over by those first names. So do exclusions and hidden families. A poll reads the renames from the original, if that is still there.

**What failed.** An independent tester of this fix (RWA2) showed that it missed a swap in an original that had been put aside, and a copy's swap beside any rename in the original. Both are mended. It had also stopped closing the rules for another order of columns, which is all that shows of a copy of a copy; that is back. If one transaction renames the same columns in both tables, the copy's renames may repeat the original's, and two swaps would cancel. That case goes by present names. To have a poll ask about every name in another order stopped an ordinary copy that was written by hand, and was undone. No poll can see a rename whose table is dropped in the same transaction: the catalog ends just as if one column had been dropped from the copy and another added.

**Tests.** `copies_test.go`. `known_copies_test.go` has what is left, and is expected to fail.

**Cost.** One row for each renamed column of a table that is not synced.

**What stays.** If the cutover renames, in the original, one of two columns that the copy has swapped, the copy goes by present names, and nobody is asked (RWE9). Its rules close only until the next apply.
