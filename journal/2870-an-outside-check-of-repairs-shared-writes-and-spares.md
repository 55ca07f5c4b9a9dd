# 2870. An outside check of repairs, shared writes, spares and placement

Somebody who wrote none of these read their code, and then tried them on the real programs.

## A hole in the repair's proof

[2760](2760-a-repair-costs-what-changed.md) looked a suspect key up only among rows older than the horizon, since a recent row "was found on its page". That holds for a row that the copy *lacks*. A row that the copy *has* can be recent too, on a page that the WAL does not name:

- `VACUUM FULL` gets its id before its lock. While it waits, a later transaction writes a row, which it then moves. If a third transaction has kept the horizon between those two ids, the table counts as steady and the row as recent. Its records name the old file.
- A frozen row keeps its `xmin`, which seems recent again four billion transactions later.

A delete of such a row that is rolled back in the gap made it a suspect that nothing accounted for, and every copy lost the row for good. A scan would have found it.
`TestARecentRowOnAPageThatTheWALDoesNotNameOutlivesAnAbortedDelete` stages the first case, and failed. The lookup now ignores a row's age, so step 4 no longer rests on step 2.
