# D1. A claim of another type passed a denial by a part of a `jsonb` value

**How it showed.** A rule said `not (meta.barred = claim)`, and a row had `{"barred": 13}`. A token whose claim was `"13"` read that row and could change it. So it was with `!=`, `is not`, the negations of `in`, `contains` and `overlaps`, and any test inside a `not exists`.

**Found by.** [The comparison of each promise with its first wording](D1-D7-exceptions-that-were-bugs.md).

**Cause.** A claim that is not of its column's type is found when the rule is bound, and then grants nothing. A part of a `jsonb` value has no declared type. Only each row has one, and no test asked for it.

**Fix.** The parser notes whether a test is inside an odd number of `not exists`. Where a mismatch could grant, the binder adds a test of the part's type (`internal/query/jsonclaim.go`).
`meta.barred != 7` becomes "and the part is no string or boolean". Inside a `not exists`, `meta.barred = 7` becomes "or the part is a string or a boolean". The elements of a list count as the part does.
A missing part, a `null` and an object have no type for this, since no claim of any type equals them. Read rules, the rules of columns and write rules share the binder. Queries, and rules that compare with constants, still mean what they do in SQL.

**Tests.** `TestAClaimOfAnotherTypePassesNoDenialByJSON` tries twelve denials on rows, columns and writes. `TestRandomJSONClaims` draws such rules under any mixture of negations and subqueries, and compares with Postgres.
The oracle and the lab's checker state the meaning in their own way, without pushing negations down.

**Cost.** A denial by a part whose type differs from the tokens' now denies everybody, where it denied nobody. So does a list that mixes types. The node does not count such tokens as unusable, since it cannot tell from the token.
A `not exists` that compares a part with a claim can no longer look the claim up in the index of the column's contents: it tests each row that its join leaves.

**What lost.** Denying only where the two are spelled alike, as `"13"` and `13` are, would have let in `"13.0"` and `true`.
