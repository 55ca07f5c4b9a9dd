# 1071. Postgres's own caches count the migrations

## The problem

Every write searched the catalog in case a migration had just happened. A row write checked its tables' types, columns, policies, owner and seal, which was about half of its 614 µs in Postgres.
A mutator planned and ran a large query at its commit, to learn whether it had read old rows through new definitions. It took 7.9 ms in all, where pgbench takes 0.07.

## Options

The plan was a counter that the event trigger moves. We built none of the first three, for these reasons.

| option | why not |
|---|---|
| A row | A mutator's snapshot hides its change, and migrations would queue for it. |
| A sequence, and a lock that shows an open migration | `TRUNCATE` fires no event trigger, and is the commonest way for a table to look empty. Some installations have no triggers, and from Postgres 17 a superuser can switch them off. So it needs a second test as well. |
| The `xmax` of the catalog's rows | It is today's search, whose cost grows with the tables. |
| Postgres's invalidation of its own caches | Chosen. It needs no trigger, and misses nothing that Postgres itself would act on. |

## Row writes: let the planner ask

Postgres plans a prepared statement again after any change of a table that it names, and checks for that once it has the table's lock. It also calls an `IMMUTABLE` function with constant arguments while it plans.
So the old checks are wrapped in such functions, in a statement that names the tables. They run once for each connection and migration.

Two things change without an invalidation. A role's right to bypass row security is tested at each run, which is cheap. A role's search path is kept, as the app's own connections keep it, but it is compared before any rejection.

## Mutators: count the reads of the catalog

A backend can learn of a new definition only by reading the catalog, and `pg_stat_get_xact_numscans` counts those reads. The handler takes the count before its snapshot, and again inside `COMMIT`.
If it has not moved, every definition in use is older than the snapshot. Otherwise the old search runs, unchanged. It is passed as a text, so that it is not even planned.

A cold connection or an `ANALYZE` costs one search. With `track_counts` off, every mutator does. All tests of the old search pass as they were.
One case is not counted: a function that is replaced just as a parallel worker starts, and that the leader does not load again. The old search only guessed at functions too.

## What it gained

These are single runs of `lab/ceilings writes` on a busy, shared machine, with 500 users. The figure is Postgres's processor time for each write.

| step | row write | mutator |
|---|--:|--:|
| before | 614 µs | 7,900 µs |
| this, with the ledger's list of entries left alone while it is empty; and for mutators four round trips in place of eight | 327 µs | 2,800 µs |
| the node believes a backend that says it has committed, and does not ask the ledger | | 2,400 µs |
| an update does not first look for its row | | 2,300 µs; within the noise, but one round trip less |

The node was thought to spend 430 µs building a write's SQL. With the statement that enters the tables made once, it spends 11 µs, so we built no cache of shapes.

## What is left

A mutator's cost is now spread over a dozen unprepared statements. We timed moving the count into a PL/pgSQL function, and it gained nothing. The backend's one thread is the limit before Postgres is:
it spends its time on three round trips, a request, and the stack traces by which it finds work that was not awaited. A mutator's commit still looks at the seal of every synced table.
