# GD3. A dropped column's values came with rows that a user gained later

**Found by.** An independent tester of the guards.

**How it showed.** A column was dropped, and a row was then assigned to a connected user. The patch had the dropped value, which that user could read at no version.

**Cause.** For a client on the old schema, rows keep the cells that they last had, so that a migration does not resend them all.

**Fix.** Before such a client gets a patch, the node looks whether it would bring a cell of a lost column that the client lacks. If so, the client first moves to the latest schema (`hub/lostcells.go`). That covers renamed and retyped columns, and queries that are opened meanwhile.

**Tests.** `TestADroppedColumnsCellsDoNotComeWithRowsThatAreGainedLater`.

**Cost.** That client gets no update until its queries have run again. So does one with a view of over 1,024 rows that has the table and changes.

**What failed.** Treating every lost column as one that was taken off the list held all readers of the table, which `TestADroppedColumnPausesOnlyTheGroupsThatNameIt` forbids.
