# NC1. A new table took the name of a relation that a rule used

**Found by.** An independent tester of a new user's app.

**How it showed.** A rule granted invoices through `team.accounts`, which passed through `membership`. After a migration added the junction `join_request`, `levada generate` gave that name to the new
relation. The next `apply` granted the invoices to whoever had asked to join.

**Cause.** A contested name went to the first relation in the catalog's order, and nothing remembered who had had it.

**Fix** (internal/dev/typescript/naming.go). The generator reads the module that it replaces.

- A relation keeps the name that it has there.
- Any other relation takes only a name that no second relation could take. So without an earlier module, a contested name does not exist, and a rule that uses it fails to compile or apply.
- A name that would pass to another junction, child or column is an error, which the developer clears by deleting that line.

**Tests.** `TestARelationsNameNeverChangesItsMeaning` and `TestRelationsKeepTheirNamesThroughARenamedKeyAndADoubledConstraint`.

**Cost.** An app that does not keep its generated module must use the longer names where two relations compete. Renaming a junction stops `generate` once.

**Turned down.** Giving a contested name to nobody, with no memory, renames relations in every app that has a clash today, and misses a migration that replaces one junction by another.
A fixed precedence, such as a child before a junction, lets a new child take a junction's name.

**What failed.** The first version compared the target's column in place of the row's own, and so refused a renamed primary key.
