# 1440. Thresholds that a seed lowers

**The problem.** The oracle passed while VW1 and the faults of [1293](1293-an-entry-that-nobody-kept-current.md) were there. An independent review listed about twenty sizes at which the engine takes another path, and which the oracle's tables never reach. Its rows also had short lives, and its nodes ran with a few clients.

## Options

| | |
|---|---|
| Tables of thousands of rows | Not built. The reference works by brute force at every version, and is already a third of a run. Some thresholds are at 65,536. |
| A field in `Tuning` for each threshold | Not built. Sets, slabs, changes and routes have no `Env`, so each would need one passed in. Nothing would notice a path that is never taken. |
| **Thresholds in variables of the process** | Chosen. One line declares a threshold, its low values, and a count for each side. Cases with different thresholds cannot run side by side, so six seeds in a row share theirs. |

## What there is

- **internal/sys/threshold** has 41 thresholds. A seed lowers about half. A node never changes them, and counts nothing without the tag `invariants`. It reads a variable where it had a constant, which we did not time.
- **`TestRandomLongLives`** runs 400 cases of 100 to 200 steps, and fails unless both sides of every threshold, and some other paths, were taken. The seeds are fixed and the run is simulated, so that cannot fail by chance. It takes about three minutes of one core.
  From an independent tester's differential test it takes these ideas: rows near the tops of lists with long lives, hidden ones included; edits that move nothing; bulk commits; many users of one list. Wide tables and many tables are thresholds.
  Its copies are flushed, its long rows go as edits, and the real sieve now runs beside the deterministic one.
- **`TestWholeNodeUnderLoad`** runs six such cases on a real node in the test's process, with Postgres, sockets, at least four workers and 120 clients. It checks every patch, and fails unless views start over. It takes under ten seconds.
- **`make soak-engine`**, which `make soak` ends with, runs both on new seeds.

Five mutants take out the fixes of VW1 and 1293. Each was caught on nearly CI's seeds, and on two other ranges; the swap of a window's parent on only one other.

## What else that tester's runs had

| | tests that reach it | not reached |
|---|---|---|
| Declared queries | `TestWholeNode` and `TestWholeNodeUnderLoad` declare every random query, and their nodes serve no others. | Random declarations with optional filters, several orders or pages. Package declare tests those alone. |
| The TypeScript client | packages/client/test/random.test.ts gives its evaluator four kinds of the oracle's cases. `make check` runs the whole client. | Random queries over its socket, and its thresholds. The long cases: 20 of them make 35 MB of questions, and had not ended after a minute. |
| A paused node | `TestRandomLags` stops single views. The random bulk jobs may draw a pause of a real process, and `make check` has several. | Random queries on a paused process. |
| Tables of real size | The bulk jobs have up to 8,000 rows in a table, the scene `cold` of `make check` has 60,000, and `make soak` has the example apps. | Random queries on such tables. They meet only lowered thresholds. |
| A small pager budget | A quarter of the store's random seeds have 192 KiB. `cold` has memory for a third of its copy, and fails without 1,000 reads. | Random queries that wait for the disk. A case's copy is under the least budget of a node. |

CI runs neither `make check` nor `make soak`.

## Wrong guesses

- **1293 blamed small tables.** Twenty rows are enough. What it takes is a hidden row that leaves a list's routes by one column, moves by another, and comes back the same way. With random edits, 100 cases never met an outdated entry. Rules like an app's gave 3 in 150 cases. Changing a row's columns in turn gave 4. Few tagged rows, and more changes of the columns that a list tests and sorts by, gave 30.
- **The first mutant of VW1 survived,** and rightly: since [1350](1350-nothing-is-freed-under-a-turn.md) the step holds the mentions too. The mutants take out both holds.
- **The swap of a window's parent survived** 400 cases, until lists had a relation by a column that their rows change. It then still survived one range of three, so the invariants now check each window's join value.

## The other mutants

All 45 were caught on the seeds 311 to 313, except for one run in which a node found its port taken. One control failed, which is [LB1](bugs/LB1-a-hidden-row-decides-which-query-is-refused.md).

## Leads

| lead | finding |
|---|---|
| A merge of ticks drops `detoured`. | Harmless, by reading. Only the filter, the sieve and the swap skip a piece by it, and they see each change before the merge. The operators always keep a change's new version. |
| A panic in a read is taken for damage. | Still so. A row's length is read before its checksum, so damage can look like a bug, and a copy that is wrongly trusted is worse than one that is wrongly replaced. The stack is now logged. |
| The slab panics while `Full` is false. | Fixed: [LB3](bugs/LB3-the-slab-ran-out-of-numbers-that-were-free.md). |
| `fillKept` lets a row outgrow its limit. | True, and open: [LB2](bugs/LB2-a-row-grows-past-its-limit-unnoticed.md). |
| Failed merges are tried again milliseconds apart. | By reading, at most once for each flush or 4 MiB of ticks, since ticks wait for those merges. It costs lines in the log. Not changed. |
| A query without `select` is complete during a backfill. | As designed, and now in the manual. Otherwise each new column would empty every such list. |
| A claim has a NUL. | It grants nothing, in reads and writes, under eight kinds of test: `TestAClaimWithANULGrantsNothingAndLeavesTheRestOfItsRule`. |
