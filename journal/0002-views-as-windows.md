# A view is a tree of windows, over rows held by content

**Problem.** A node of the target runs about 200,000 views. By the workload's numbers they have some 5 million joins to
watch and 9 million row references, and 1,000 views are opened each second. They must handle `exists` and `not exists`
at any depth, with evidence, and most of TRAPS' "Views" are mistakes in pushing one change at a time through operators
that read a half-changed database.

**Options**, weighed on paper; only the last was built.

1. Classic push: each operator turns an add, remove or edit into others, and fetches from its inputs as of that moment.
   It needs an overlay for the half-applied change (trap 18), and each pair of operator and change is a case of its own.
   Evidence under a negation would be a second stream through all of them.
2. Keep each top-level row with the reads that it made, and evaluate it again when one is hit. Simple, but one label on
   one of a project's thousand related issues would read all thousand.
3. Share subquery results among all views, as a graph. It saves about half the joins, but opening a view could no longer
   be done privately on a worker.
4. A tree for each view. A *window* is one operator for one parent row: a sorted list of entries, each with its own windows.
   A tick first marks the paths from the changed windows to the root. One pass then repairs them bottom-up, reading only
   the snapshot after the tick, and a second goes down the same paths to say what is shown.

**Choice.** 4. No lookup sees half a change, because there is only one snapshot to read. Opening a view is the same code
as refilling one. Evidence is a bit mask that falls out of evaluating the condition.

**Rows are held by content.** The first sketch gave each key one slot and changed it in place. That needed windows to be
unsorted and resorted around the change, a revision number for each row, and special care for `TRUNCATE`. Naming a row by
its bytes removed all three: an update is one number lost and another gained, a row that leaves and comes back cancels by
itself (trap 26), and a group's pending changes are a set of numbers.

**Nothing has pointers.** Windows, entries, routes and rows are numbers into slices. With pointers I estimated 40 million
for the collector to follow, and twice the memory.

**Not remembering rejected rows.** "Issues with this label" looks at about eight issues for each that it keeps. Keeping a
window for each would have doubled a project's memory. Registering the view under the label instead would wake every view
with a common label on each change. So where a child names its parent's key, the node looks the parent up once and routes
that (a *nudge*), and windows forget rows that have no such child.

**A transaction larger than memory** is applied as ordinary ticks, during which no patch is sent. The design's plan to
rebuild views after one would have cost 200,000 openings.
