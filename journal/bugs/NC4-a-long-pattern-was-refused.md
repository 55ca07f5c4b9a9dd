# NC4. A pattern of over 256 bytes was refused

**Found by.** An independent tester who came to the product as a newcomer.

**How it showed.** A `like` for the files under a folder with a Japanese path was refused as `over_budget`. The manual allows 8 KiB for any text.

**Cause.** Patterns shared the limit of a search's text.

**Fix.** A pattern has no limit of its own. Matching already counts its steps against the query's budget.

**Tests.** `TestAPatternMayBeAsLongAsAnyText`, and packages/client/test/odd.test.ts.

**Cost.** None measured.
