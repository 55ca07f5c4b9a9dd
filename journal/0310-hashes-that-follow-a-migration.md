# Hashes that follow a migration

**Problem.** Three runs of [the last check](0270-the-last-check-again.md) reported wrong rows, and they were put down to the lab without proof. A simulated client kept
one hash of each row's bytes, and compared it with the row's last bytes in the lab's slot. A hidden column changes the first, and a rewrite is not in the second.
The remedy then had been to make only retypes that keep the bytes, which tests less.

**Options.** A hash for each cell of each held row is exact, but takes about 28 KB a client. Leaving out migrated tables is looser. Asking the replay database afterwards needs
every client's rows to be kept and sent. We chose a hash that is **a sum over the row's cells, each keyed by its column's name**. A client still keeps four bytes a row. The lab's
slot gives the cells' hashes apart, so they can be summed for whichever columns that client's schema has. And a migration reads the tables that it has locked, and gives
every row as it left them.

It is stricter than before in three ways. A row is compared at the replica's own version, and not only if nothing changed it later. Every row of a migrated table is
compared, and not only those that were written. A column that is hidden must be back by the end.

One gap is left. A column can lose its name while its cell stays, and a sum cannot be taken apart. Such a row is checked as it was before, and then Postgres's cells stand in for it.
If its very first change fell between that patch and the one before, it is unchecked until it is sent again.

## The three reports

| | the evidence | |
|---|---|---|
| 27123 and 27204: 14 rows of six clients | By the saved captures, each client stopped 0.10 to 0.43 s after a retype with a rewrite, and before its fill ended or within 0.2 s of that. Every commit that was blamed wrote to that very table. | the lab's |
| 27005: 1,083 rows | The same script and one seed, with more churn: the lab and Levada of `a2803e6` gave 839 violations, and those of this change none. | the lab's |
| [193](0193-overload.md): 32 rows | Nothing of that run was kept. We made that build collapse again, with 2,000 clients on a thirteenth of a core. It gave 7,459 reports that its lab would have named so. Each was a change later than the replica's version, and none a wrong row. | very likely the lab's |

The thin clients' rows of those runs were never saved, so they cannot be compared again one by one.

## The fault

`migrate` now also draws columns that the workload's own queries and read rules name. It gives two of them new values by a rewrite, retypes one, renames two, and drops one, and
undoes each. Postgres is asked first, in a transaction that is rolled back, so it works on any schema. It never changes values that a write rule reads, since a write that must be
rejected might then be allowed. `migrate-no-trigger` does the same with a role that may not create the event trigger.

That found a false alarm in waiting. The checker took a retyped column for a new one, and a column that is gone for one that still had a write's value. So any later change of the
row looked like that write, applied twice. A column is now followed by its number.

**Without the trigger,** a migration counts from the first commit that certainly came after a `SELECT` could see it: the next change of its table, the tailer's note, or a mark that the lab commits straight after.
The lab's announcement does make the migration's transaction visible in the stream, which a real one is not.

**A control.** Before [320](0320-vouching-for-commits.md), Levada really did mix rows from both sides of a rewrite in that mode. On that build the simulated clients found 1,876 wrong rows and SQL 307; on the
next, with the same seed, neither found any. `TestRowsAreFollowedThroughMigrations` has eight wrong replicas beside seven right ones.

## The runs

Eighteen runs of the two faults came to a verdict, each with a seed of its own, on Tallyboard, Quaydesk, Gavel and the odd workload, besides the control. They had up to 150 clients, of which 4 or 5% were replaced each
second so that many stop in the middle of a migration. Seven had other faults at the same time. The machine was shared.

**None had a wrong row.** Seventeen passed, with 92 changes of the workload's own columns, and 6,700 states and 850 last states compared with SQL.

- The other (seed 31025) broke promise 13 twice, and that was the checker's mistake. A pending write named a hidden column. The client shows nothing of such a write, which the documents did not say, and the checker
  applied the rest of it. Since `55eb9d6` it expects nothing, and that history is clean.
- Three more runs ended with no verdict, for two mistakes in the fault itself, and passed once those were mended. It had renamed a listed key, and had left a dropped column's stand-in without its default.
- **Beside hostile clients** (seed 31027), one group had not moved on from the first migration until the attack stopped, 56 s later. The others were served meanwhile. We did not trace it. The fault waits for every group, so that run's
  later steps had no load, and it passed all the same.
