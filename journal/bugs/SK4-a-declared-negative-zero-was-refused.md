# SK4. A query that was declared with a negative zero was refused

**Found by.** [The engine's soak](../1560-the-first-whole-soak.md), in `TestWholeNodeUnderLoad` with `-first 100900480`.

**How it showed.** A query with the test `["c", "=", -0]` was refused as `undeclared`, though that very text was declared.

**Cause.** A declaration is stored as `jsonb`, which has no negative zero, and literals are compared by their spelling. The fix of [Q9](Q9-declared-query-refused-as-undeclared.md) allowed only for the exponent that `jsonb` writes out.

**Fix** (internal/query/declare/read.go). The spelling that is compared also drops a zero's sign.

**Tests.** `TestADeclaredNumberMatchesHoweverItIsSpelled`, and that round. Both failed before.

**Cost.** None.
