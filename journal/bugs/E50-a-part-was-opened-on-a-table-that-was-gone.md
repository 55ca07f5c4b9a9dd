# E50. A query's personal part was opened on a table that a migration had taken away

**How it showed.** In two of five runs of `migrate-no-trigger` on Quaydesk, on too few cores, the checker found queries refused as `internal`. In the run whose log we kept, a node had panicked in `lookup.open` eleven times, just as the table `draft` was replaced.
A client does not try such a query again, so its list stayed refused. No answer was wrong.

**Found by.** The developer who traced [P51](P51-heartbeats-withheld-for-a-moments-lateness.md).

**Cause.** A query that may share a common view is compiled first, and keeps the forms of its parts until that view is hydrated. A migration ends the views that read what it has taken away, and a compilation that ends after it is thrown away.
But these forms were neither. The common view read only tables that were left, so it became ready, and the query then opened its personal part on a table that the copy no longer had.
If its group had to wait a moment before moving to the new schema, the panic refused the query first.

**Fix.** A query that its group's schema no longer serves chooses no parts. The group moves, and compiles it again, as it does for one whose compilation ends after the migration.

**Test.** `TestAQueryThatWaitedForACommonViewOpensNothingOnATableThatIsGone`. Without the fix it has the same panic, and the refusal `internal`.

**Cost.** None that we know of.
