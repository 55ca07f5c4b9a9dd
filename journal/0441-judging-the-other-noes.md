# Judging the other noes

**Problem.** A needless `bad_write` [went unseen](0370-the-third-last-check.md), since the checker judged only `forbidden` and `not_found`, and no refusal at all. A saved write was
checked against its rule only if the workload marked it. No named mutator had met a fault.

**`constraint` and `bad_write`.** [312](0312-needless-noes.md) left these out because they mean running the write in a database that is being replayed. The replay can simply wait for that: the write runs
between two commits, and is rolled back. It runs again after each migration, and for `constraint` after each commit to a table that a foreign key connects with it. The other way, to
reason about constraints from the catalog, would be a second Postgres.

The span for a rule starts 2 s before the sending. That would have excused the very bug, whose write came 25 ms after a rename. So each migration now commits a mark after itself, and a `bad_write` is
judged from the last mark that is 10 ms older than the sending.

**Saved writes** get the mirror image of a rejection's test: one is wrong if some operation of it was forbidden at every version of the span.

**Refusals.** `internal` is always needless. `migrating` is, if the client's schema had every column that the query or its rules read, and no migration has altered one since. `bad_query` needs the same, and
proof that the query is well formed. We did not write a second type checker for that, which would disagree with the first in corners: the proof is that some client had the same text and parameters answered.
Budgets stay unjudged. A reset is now needless across a migration too.

**Mutators.** With `--mutators` the lab runs a backend whose one mutator takes row operations, so the checker knows the effects. It loses a fifth of its answers, also after a commit.

**Stored rules.** The checker goes by the rules in Postgres, so the fault `migrate` now proves after each `levada apply` that those are the ones that it gave.
It also closes a write rule for a while, and marks each `apply`, so a write sent 10 ms later must go by the new rules.

**Columns.** Since `a22ef81` a client that left early could lack any column of a table that had ever been migrated. A migration now says which columns it altered, and every schema that a client had is
judged at its own version, whether or not it held a row. We did not demand a column from the moment its fill ends, as the documents say only "some seconds later". That is a miss after 5 s.

## Planted bugs

A proxy between the clients and a real node spoiled one message in ten, or the backend misbehaved. Each is one run of 20 s on the odd workload, with 15 full clients.

| | violations | of promise |
|---|--:|--:|
| nothing | 0 | |
| a `close` is held for 7 s | 29 | 12 |
| a write gains an unknown column | 8 | 69 |
| an insert is doubled, and so breaks its key | 9 | 69 |
| a query names an unknown table | 29 | 69 |
| … and its refusal reads `migrating` | 28 | 69, 22 |
| the backend claims a write, and does nothing | 5 | 3 |
| the node has a looser write rule than the workload, whose writes are not marked | 11 | 21 |
| after a migration, a schema lacks a column that it never touched (Tallyboard, 60 s) | 49 | 4 |
| the backend runs every write twice | **0**, then 62 | 2 |

**The last was missed at first.** An update that is repeated at once leaves the same row, and a repeated insert fails. The backend now marks each commit with the write's id, and a mark
outside the commit that claimed it breaks promise 2.

## No false alarms

Thirty-one runs with faults came to a verdict while this was built, each with a new seed (44001 to 44058), on Tallyboard, Quaydesk, Gavel, Orbit, Plaza and the odd workload. Most had migrations
and mutators, and one the TypeScript client. They compared only 20 to 100 states each with SQL, as they were made for the new checks. **None had a violation.** One was not valid: three runs of 80
full clients shared three cores, and drops came late to clients that lagged by seconds.

Two more gave no verdict. In one, our proof of `levada apply` took the order of the listed columns for a difference (mended in `353f337`). In the other, a page in Chromium could not reach its recorder at the start; we did not trace that.
