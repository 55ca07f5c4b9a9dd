# Q5. `ilike` ignored the column's collation

**Found by.** The review of b9051ec.

**How it showed.** Under `C`, `ilike 'école'` found ÉCOLE, and Postgres did not. Under ICU, `ilike 'οδος'` missed ΟΔΟΣ, which Postgres found. A rule with `ilike` granted other rows than the same SQL.

**Cause.** Postgres lowercases both sides by the column's collation. Nodes, clients and backends always used Unicode's simple mapping, and so did the oracle and the lab's checker, so no test could see it.

**Fix.** A type says how its collation lowercases (`Type.Lower`): only A to Z, the simple mapping, ICU's full mapping, or some other way, for which `ilike` is refused. A `jsonb` column has the database's default.
Nodes and clients apply that. Write rules, backends and the checker now use Postgres's own `ILIKE`, which took away three imitations of it.
A join no longer carries an `ilike` over to a column that lowercases otherwise. Patterns are refused for a `citext` column whose own collation lowercases otherwise than the database's, since Postgres uses both for it.

**Tests.** `TestIlikeGoesByTheColumnsCollation`, `TestEveryCollationOfPostgresIsMatchedOrRefused`, and `like.txt` in the corpus. The oracle's three types of text now have one mapping each, and its SQL is a plain `ILIKE`.

**Cost.** Under `C` and ICU, a node scans each text once more, to see whether the simple mapping will do, and copies the texts for which it will not. We did not measure that.

**Siblings.** [Q40](Q40-patterns-in-a-database-without-an-encoding.md) and [Q41](Q41-ilike-and-versions-of-unicode.md) are fixed.
