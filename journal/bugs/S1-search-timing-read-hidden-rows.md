# S1. The time of a search spelled out hidden rows

**Found by.** The review of b9051ec.

**How it showed.** A client searched for `%GUESS%` followed by 200 `_`. The tail is costly, and is reached only in a text that has the guess. It ran on hidden rows too, so 240 empty answers gave away an 8-digit code.

**Cause.** A query's tests and its rule were merged into one conjunction, which was ordered by the kind of test. Patterns came before `is null` and `or`, and every test came before any subquery.

**Fix.** The compiler marks the client's costly tests (`query/costly.go`): patterns, searches by words, lists of over 16 values, and several values to look for in an array. A rule's own patterns are not marked.

- A source runs its marked tests last. If a rule's subquery or a mention decides what is hidden, they move behind that, to the conjuncts that the operator decides. So lookups, repairs, drivers and the router's filter all follow one order.
- A rule used to be dropped where the parent row implied it. But a node also tests a row before it knows the parent: when the row changes, and when it drives a lookup. So a query with a costly test keeps its own rule.
- The rule of a column family that the query tests is a part of that rule.

Indexes of trigrams and words still find the candidates. An index search reads a bounded number of lists, and a hidden candidate costs one lookup of the rule, whatever the pattern is.

**Test.** `TestACostlyTestNeverRunsOnAHiddenRow` counts the work of a right and a wrong guess, for eight rules, seven tests and four places in a query.

**Cost.** Under a rule with a subquery, a search without an index looks the rule up for each row, and is repaired for more changes. Fewer users share its common view, since hidden rows now mention their users whether or not they match.
A relation with a costly test may become a personal part.

**Two tests that the first fix missed.** A pattern for a string inside a `jsonb` column was not marked, so the same attack worked through `[["meta", "body"], "ilike", …]`. And a comparison with one text of 8 KiB
took up to 0.3 ms under a collation, so a list of the guess and 15 such texts gave a signal of milliseconds. Both are marked now: any test whose values have over 256 bytes together is costly. A scan still seeks to a cursor that is that long.
The test has both, and runs each rule also as the rule of a column family. The simulation has no long values, so it was run once with that bound at 3 bytes.

**What remains.** Comparisons and indexes still touch hidden rows, at a microsecond or two each, as docs/security.md says. That is the known issue D4.
