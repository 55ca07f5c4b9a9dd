# FA3. An upgrade closed a table whose rule had a time with no offset

**Found by.** An independent tester of the fix of [NC2](NC2-a-time-with-no-offset-was-utc.md), which caused it.

**How it showed.** Under the stored rule `["at", ">=", "2026-02-01"]`, the new node upgraded, and then refused the table's queries as `migrating`.

**Cause.** The upgrade looked only for rules that depend on the order of text, and only when it came from before installation 27. It also took whichever table Postgres listed first for the ledger, and so passed over that table's rules.

**Fix.** Every upgrade first reads the rules and declared queries that are to be in force. If one has what only an earlier release took, nothing is upgraded, and the message names it.

**Test.** `TestAnUpgradeIsRefusedWhileARuleOrAQueryHasATimeWithNoOffset`.

**Cost.** Such an app must edit its file before it upgrades. We did not add the `Z` for it, since that would keep the wrong meaning in a database of another zone.
