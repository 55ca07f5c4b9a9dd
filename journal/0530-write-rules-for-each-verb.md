# 530. Write rules for each verb, and columns that are protected by default

**The problem.** One `write` condition covered every verb and every column. Under the README's own pattern, "a user may write their
own row", a user could set their `is_admin`, which another table's read rule trusted. In Quaydesk an agent could move into another
tenant, since `tenant` is in the read rule and not in the write rule. In Tallyboard a member could change an issue's creator.

**What we built.** `insert`, `update` and `delete` each take a condition, an update one for the row before and one for the row after,
and the first two a list of columns. `write` stays as the condition of any verb that has none. Without a list, an update cannot change
a column that any rule reads, or that is in a foreign key or a unique index. The commit is "Give each verb its own write rule, and
protect the columns that rules and keys depend on". [The permissions page](../docs/permissions.md) has the details.

| option | why not |
|---|---|
| Demand a list of columns for every writable table | It is the safest, but every existing configuration would stop working. `doctor` asks for the list instead. |
| Protect columns in updates only | A user deletes their row and inserts it again with `is_admin` set, in one write. So an insert cannot set a column that a rule reads, unless the insert's own condition tests it. |
| Refuse any update that names a protected column | Apps send whole rows, and an upsert must name the owner in case it inserts. So a protected column may be named with the value that it has. It is compared under the row's lock, and left out of the `SET`. |
| Drop protected columns from the update silently | The client would be told "saved" for a write that was not. |
| Tell an upsert's two branches apart by `xmax = 0` | Partitioned tables do not return system columns. The updating branch notes itself in a transaction-local setting instead, and only when the rule reads the written table. |

**Three holes that the first design had.**

- "It may be named if it is unchanged" lets a user test guesses against a row that they may write but not read. Such a user is now refused
  for naming the column at all.
- A migration that renames `is_admin` breaks the rule that reads it. The broken rule denies, but then nothing would protect the renamed column, and the
  user's change would take effect once the rule was mended. Writes to a table without a list now wait while a rule that names the table is broken.
- A client could take the next value of a `serial` key, so that the app's own insert failed. A client's value for such a column must now be 2^40 or more,
  unless the column is listed.

**What no default can do.** Tallyboard's `creator_id` is in no rule and has no foreign key, and neither would a column `credits`. Only a list protects
those, so the README, the guide and the demo have lists, and `doctor` names the columns of a table that has none. Deleting a row and inserting it again
still resets its protected columns to their defaults, and a delete still cascades; `doctor` warns of both.

**Workloads** describe only `read` and `write`. The lab lists for each verb the columns that the workload's clients write, so that the `write` rule alone
decides, as the format says.
