# When a name passes on, ask the operator

**The problem.** [2981](2981-a-former-name-stands-for-its-column.md) let a former name stand for its column, and guessed from timing once another column had taken the name.
Testers then found seven faults in that guess. The worst lost saved writes in the most common migration there is: add `report_new`, fill it, and swap it in for `report`.

After a swap, an old app and a new one send the same bytes from the same position. No node can serve both rightly, and no rule about timing can tell them apart.

| option | why not |
|---|---|
| Mend the guess. | It had three inputs already: the write's basis, whether the device had been away, and which names the app knew. Each had a counter-example in both directions. |
| Always go by the present name, as a backend does. | A backend is released with its migration, and a phone is not. Rules would guard the wrong column too. |
| Label each release, and translate by label. | That serves both apps, but is a new feature, and every app would have to carry a label. |
| **Stop the name, and ask.** | Chosen. It costs availability from the migration until the answer. |

## The record

A table's columns and an enum's labels are both sets of numbered parts, so one function, `levada.next_roll`, takes either from one commit to the next. For each name that was ever synced it keeps the *owner*.
The name has *passed* if another part has it while the owner exists. It stays so until the operator answers, or the name is given up again.

- **Only commits count.** An event trigger notes every statement, and a migration that renames, adds and drops in one transaction passes the name on for a moment. So each such note is computed from the record as of the last commit. That also keeps a swap's spare name out of the record. The notes keep a trail of the transaction's renames, for a copy that it may yet make.
- **A column's earlier names share the fate of its later ones.** Our first version treated each name alone, and so lost writes by `title` after `title` had become `report` and `report` was replaced.
  The operator who lets one release's apps reach the new column has said as much of the older ones.
- **To drop the former owner later answers nothing.** The apps that mean it are still there.
- **A stopped column is just absent,** with the mark that a column has while it is backfilled. Queries, row writes, rules, HTTP and the previous release's nodes all know how to wait for that, so none of them needed a new check.
  The price is a backfill after the answer. We considered keeping the cells under no name, but the stream identifies columns by name.
- **A query without `select`** goes on through a backfill without the column. Here that could last for days, so it waits, unless the file does not ask for that column.
- **A rule needs more than a write does.** `DROP private, ADD private DEFAULT false` is the same column to a write, and would open every row. So a replaced column is marked until the next apply, and no stored rule may read it.
- **Mutators** name no columns to the node. Postgres has one wait at its commit if it holds a lock on a table with an open question. Without event triggers the note may lag, so the commit also compares those tables with the catalog.
  A snapshot that is older than the migration shows neither. `@levada/server` runs such a mutator again anyway, and a backend of one's own is then where any backend is.
- **Labels** can be renamed without any lock on the table, so the check of column numbers under that lock does not see it. A write that gives a label compares the enum with its node's, after Postgres has read the label.

## Tables

A table that was never synced, and takes the place of one that is, counts as its copy: pg-osc leaves the original behind under another name. It is another table if it was synced under another name, if the configuration lacked the name in between,
or once the original is synced too. An unsynced table that takes a former name asks nothing until it is listed, since no app can mean it before that.

## Restores

A dump renumbers columns and gives new OIDs. The columns keep their order, so they are matched by place, if the restore made the table: its OID is then below that of the ledger's key. A place alone does not prove a rename, since the dump's notes may lag, so the column's row in the catalog must have changed since the restore.
A table is found by the name of its primary key, which a rename leaves alone, or else as the published table whose name the configuration lacks. A `regclass` column would be exact, but would make the restore fail for a dump that leaves the table out.

## The flag

An apply without the flag goes through, and prints the command. To refuse it would also keep an operator from tightening a rule while a question is open.
A flag in a lone node's service file would answer every later migration at the next crash, so it counts only at the first start that has it.

## Cost

On one busy machine, a migration's note took about as long as before: 22 ms against 23 for a table of 12 columns, and 301 against 277 for one of 1,000, with the commit.
To compare an enum's labels takes 8 µs for each write that gives one, and to look for open questions about 12 µs for each mutator's transaction, or 0.3 ms without event triggers.

## What went

The positions in the notes and the extra note that filled them in, the deletion of fences after a move, the holds by name, both clients' "has been away", TypeScript's contested names, and the checker's allowance for such holds.
