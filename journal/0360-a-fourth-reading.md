# A fourth reading

Migrations within one hub, shelves, incremental drivers, routing by an anchor's children and a cheaper catch-up all
landed within an hour. Each had passed thousands of random cases, which reached nearly every new line. A reader who had
written none of it looked for what holds in each alone and not together. Each bug below first got a test that failed.

## Four bugs

**A renamed column let a rule leak a row** (ebe0516). A lingering group sees a renamed column with its old cells, so
that its rows do not seem to change. But a rule's subquery needs no order, and so takes its index's, with every column
of that. After the rename the index followed the true cells and the window the stale ones. A refill sought past a row
that was there, `not exists` turned true, and a forbidden row was sent until the group moved on. Such a table now ends
at the migration, and its groups wait. Why it got in: the comment said that no plan uses what no query can name, which
is true of seeks and false of orders. From their code, the former hubs had the same bug.

**An opening that spanned a migration made the node throw its copy away** (4058b90). A view that joins replays the ticks
that it missed, and a replay follows the routes of all views. Two kinds of route read the snapshot: a nudge looks up a
parent, and a `Via` scans children. With one hub, a view of a new table could be live while an older opening still had
ticks from before that table. The read ran off the end of the old snapshot, which the store reports as damage. An opening
that has missed a migration now starts again. Marking each route with its first tick would spare those few openings, but
cost every join a walk of its plan. Why it got in: while each schema had its own hub, every route was as old as every tick.

**Each dropped column doubled the cost of a tick** (b4e06b8). A former table keeps the last snapshot that had its lost
column. It kept the whole patched snapshot, which holds those of all other former tables, and holding one is recursive.
After 16 migrations that each drop a column, one `Retain` was 657,835 calls. Groups linger until the migrations pause, so
an ordinary run of them could have stopped the node. A table now keeps only its own losses. Why it got in: there used
to be one such snapshot for a schema, and the chain was a list. With one for each table it became a tree.

**A driver with a list piled up routes until its query was refused** (d9f3621). Routes are made afresh when the driver's
changed rows reach a quarter of the view's routes. With `in` and ten values each row adds eleven, so the threshold ran away
from the count. A view of ten rows was over budget within 1,000 updates of one row. Drift now counts routes too. Why it
got in: only long drivers were measured, and a random case has too few commits and too short lists to pile anything up.

## Why the random test missed them

Coverage of lines said little: all four ran only lines that it reached.

- Groups moved on at the next calm, so few commits met a former table. Half of the cases with migrations now linger to the end.
- The extra column's index came last, so plans seldom chose it. It can now come first.
- The extra column's values rose with the version, and then a stale seek finds too much, never too little. We saw that only
  when the first two changes still let the bug pass 5,000 cases. With values that also fall, it fails one in 5,000, and
  that case is kept.
- A simulated node never got a new table or a built index. A hidden last table now leaves the schema, and comes back as a new
  one, and `TestWholeNode` can run while indexes come and go (`-reindex-every`). But with the second bug put back, 9,000 cases
  with migrations still pass. That one, and the two that need long runs, are held only by the tests written for them.

Two things that looked like hangs were the test's own. Seeds 10458 and 11410 were slow in the reference, which answered a
nested subquery afresh for every row above it (67db41e). And in a case with a view of 179,057 rows and windows, the node
paced a user in debt by a third of a second, for which the simulation did not wait.

## Read, and found sound

A scan's range is exact for every type, since NULL operands are folded away when a query is bound and a text with NUL is
refused. We found nothing in shelves against drivers and nudges, in routing by children against crowds, in pooled frames,
or in steering. That is reading and random cases, not proof.

One more gap came from reading. Without the event trigger, `levada.vouch` moves a sequence, which no rollback undoes,
as the last step of the transaction that writes a late note. If its backend were ended in between, the note would be made
again with too late a position, and the few commits before that would be shown with the old rows. A test that rolls such a look back showed it.
A look that makes a note now vouches for nothing, and is repeated once that has committed.

A migration is also dearer than it need be where there are many tables. For each era the loop clones the schema twice,
through JSON. With 24 cases' tables in one database and several migrations a second, that was 26 ms of the loop for each, on
two busy cores. Under the race detector, ten a second were more than the node could follow, and clients timed out.

## Afterwards

Seeds 10,000,000 to 10,099,999 pass at 1123980, in 12 minutes on 6 cores: 6,056,770 replicas checked, 91,303 patches under a
former schema, and 132,535 answers confirmed by Postgres, which was asked about every twentieth seed.
