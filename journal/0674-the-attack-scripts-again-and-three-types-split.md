# 674. The attack scripts run again, and three types split

## The scripts

The eight scripts that had found the weaknesses of `18a7216` were run against real processes at `30fe842`, with default settings. Each app declared one query for each table, and the script on long numbers also
declared its own queries. The one that spells out hidden values was run under `--any-query` too, and recovered none. No script did its harm. [The security page](0949-attacks-that-once-worked.md) has the outcomes and their tests.

Two parts could not be run as written. The forged list of keys uses a hello of the old protocol, so `TestHiddenRowsChangeNothingThatAHostileClientHears` stands in for it. The cost of unrelated DDL was lost in the noise of a very busy machine:
3.0 ms a statement before Levada was installed, and 1.1 ms after.

We then wrote 24 values that expand, into columns of 15 types: arrays, domains, ranges, a composite, a `jsonpath`, padded `char(n)` and a generated column. None held up another user's commit. Two things came of it.

- **An exponent has more spellings than we had counted.** In a range or a composite value, the check before Postgres missed `1e1_31_060` (Postgres 16 and later), `1e 131060` (15) and `1e9000+1e9000` in a `jsonpath`.
  The check inside Postgres still rejects such a write, but only after it has built the value. All three are now counted. We found them by reading the pattern, and not by an attack that worked.
- **A write of 492 bytes kept Postgres busy for 50 s.** It put 100 empty strings into a `char(10000000)[]`, and was rejected in the end. A node now counts the padding of such an array before it sends the write.

## A first copy could cancel the app's migration

A test of the tailer failed once with "deadlock detected". A first copy locks all synced tables in one statement, and waited for up to 3 s. Postgres looks for a deadlock after 1 s, and cancels whichever waiter finds it. So a migration that
locked the same tables in another order could be the one that failed. `TestACopyGivesWayToAMigrationThatLocksInAnotherOrder` shows that on the old code.

The copy now waits for half of `deadlock_timeout`, and the node then tries again. `NOWAIT` would also have mended it, but a copy would then fail at every brief lock.

## Types that were several things

| type | methods before | after | what became a part with its own state |
|---|--:|--:|---|
| `store.engine` | 50 | 30 | `folder` has the files and the manifest, under its own lock. `compactor` has merges and rewrites, which had been two copies of one loop. `pageCache` watches the kernel. |
| `query.Rules` | 36 | 16 | `WriteRules` has the verbs, the lists of columns and what depends on a column. |
| `changelog.Log` | 33 | 21 | `durableStream` has all that is asked of JetStream. |

We left `upstream.DB`, although it has 37 methods. It holds only the settings of a connection, and each method opens its own. `row.Type` has 38, and is a value with no state.

Private words went at the same time: the *lookout* is the DDL poller, the *keeper* the reconciler, a *twin* a shadow table, a *fill* a backfill, and a *Former* a schema adapter. The names that are stored in a user's database stay,
such as the table `levada.fill`, since renaming them would need a migration of Levada's own.

## How long the code is

These are lines of Go without tests, comments included.

| | at `18a7216` | at `3f3ddfe` |
|---|--:|--:|
| the core | 13,353 | 22,588 |
| the server | 39,587 | 56,503 |

The core was `row`, `query`, `view`, `group` and `arena`. It is now `row`, `query`, `ivm`, `registry`, `hub`, `group`, `sched`, `rollover` and `resume`. The server is `protocol` and `internal`, without the simulation, the workloads, `doctor` and the tools for developers.
The aim was a core of about 10,000 lines, and **it is over twice that.** It gained a planner, aggregates, search, column families, declared queries and write rules in that time, and we did not count what each added.
