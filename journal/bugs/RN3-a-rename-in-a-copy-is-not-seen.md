# RN3. A rename in a table's copy is not seen (open)

**Found by.** Its author, while mending RVB7, and an independent tester of the repairs to names.

**How it showed.** Two columns were swapped in the copy that then replaced their table, and nobody was asked. Without event triggers, a column that was renamed in the transaction that replaced its table lost its former name. The tester also saw that between a restore and `resume`, and in three of six runs just after an upgrade and a restore, for which no cause is known.

**Cause.** A copy has other column numbers, so it takes over by names. Levada does not watch a table before it is synced, and a poll sees only a transaction's end.

**Fix.** None yet. If the copy's columns are in another order, the rules that read them close until an apply.

**Tests.** `known_copies_test.go`, which is expected to fail.

**Cost.** None.
