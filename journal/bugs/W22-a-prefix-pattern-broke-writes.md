# W22. A rule with a prefix pattern made every write to its table fail

**Found by.** The review of b9051ec.

**How it showed.** Under the rule `path like 'draft/%'`, an insert of `draft/1` was rejected with SQLSTATE 22021, on any column whose collation is not C. A read rule with such a pattern did the same to updates.

**Cause.** For queries, a prefix pattern gains a range that an index can use. That range's upper end is not UTF-8, so it must stay out of rules, which are also sent to Postgres. A test of literals was bound early, by a binder that did not know that it was in a rule.

**Fix.** That binder is told. A second rule that failed only in SQL, `contains` on an `ltree[]` column, now gives its operand the column's type.

**Tests.** `TestARuleMayHaveAPrefixPattern` and `TestARuleMayLookIntoAnArrayOfAnExtensionsType`.

**Cost.** A read rule's literal prefix no longer narrows a scan, as was intended all along.

`TestRulesMeanInSQLWhatTheyMeanInViews` now has a `text` column in human order too, and with it fails without the fix.
