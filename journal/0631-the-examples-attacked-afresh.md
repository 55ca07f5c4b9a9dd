# 631. The examples, attacked afresh

**The question.** The defaults had been made safe against a list of known attacks. Could somebody who had not seen that work still read past
the rules, write past them, stall sync for others, or use the admin port?

**How.** The reviewer read the users' documents and the source, and then attacked real processes at `236c3a2` over loopback, as a signed-in user and as a signed-out one.
The targets were the Tallyboard demo with its backend and a browser, the schemas and configurations of `examples/nextjs` and `examples/compose`, and the patterns of
docs/permissions.md, with a few more tables. The last ran with `--any-query`, so that no declaration stood between the attacker and the rules. The machine was very busy, so
the times below are processor time, each from one run.

No query was sent a row or a column that a rule denies, and no write passed a rule's condition. What worked went round the rules, or cost others time.

## What worked, and was mended

| attack | before | after |
|---|---|---|
| Wait for a migration to rename a column that is under `exclude`, which is how `levada init` leaves out password hashes. | It was backfilled and sent to every reader of the row. | It stays unsynced. |
| Read `tax`, which is generated from the hidden `salary`. | It was sent, and `doctor` said nothing. Only one sentence of the documents warned of it. | It joins the family of `salary`. |
| Read a family whose rule is `null` in JSON, or a function that returns nothing. | The family had no rule, so it hid nothing. | The rules are refused. |
| Pad an update up to the 16 MiB that a write's rows may take. | The rejection told a hidden text's length to the byte, and so `flu` from NULL. | It tells the length in whole KiB. |
| Set one's own `is_superuser` or `is_staff` under the single `write` rule. | Both were saved. | Both are rejected. |
| Write one `numeric` with 16,383 decimals among 50,000 rows that others add up. | Opening that sum took 3.8 s in place of 0.02 s. | 0.02 s |
| Write the number 100…001, with 131,072 digits, in a `numeric` or a `jsonb` that others sort, filter or average. | The TypeScript client took 12 to 14 s for each use of it. | 0.03 s or less |
| Send writes of over 50 operations, or ones that have to be tried again, on many sockets. | They passed the user's limit of four at once, and everybody's long or retried writes queued behind them. | A user has four of those too. |
| In Tallyboard, set an issue's `updated_at` to `infinity`. | The board threw an error in the browser of each member who opened it. | It shows "some time". |

The first three need a migration or a mistake of the developer's, and not an act of the attacker's. The long writes were shown on the pool of connections with a real Postgres, and not through sockets.

### The choices

**A renamed exclusion.** One option was to close the table whenever an excluded name is missing, as for a rule that no longer fits. But dropping an excluded column is harmless, and would then be an
outage. So the table's note in Postgres follows the column by its number and keeps its present name. The note outlasts an epoch, and a name outlasts a restore, which can change the numbers.
Applying another `exclude` ends this, and `levada apply` refuses a list that names a missing column.

**A generated column.** Refusing the rules alone would close the table whenever a migration added such a column, since no family can name a column before it exists. So the column inherits the
family. The rules are refused only where there is no single family to inherit, or where they put the column in a family without a rule.

**A hidden length.** Not weighing hidden columns would let a user with one long hidden value put any amount in the log. So each weighs the next multiple of 1 KiB.

**The user's own row.** The general fix would be to grant nothing in any table whose own rule compares its key with `sub`, as is done for tables in which an `exists` looks the user up. But then
`write: id = me` could not change a display name, which is what it is mostly written for. So there are three more words in the list of privileges, and docs/permissions.md now says that `credits` in such a table is writable.

**The sum** kept all of its terms at the greatest scale that it had ever seen, so each row cost a power of ten with 16,383 digits. It now keeps one part for each scale.
**The client** removed trailing zeros with `/0+$/`, which starts again at each zero of a run that is not at the end.

## What worked, and is only documented

| attack | why it stays |
|---|---|
| 200 writes, each a delete that cascades to 5,000 rows and then a rejected operation, made 62 MB of WAL. They can be repeated for ever. | Nothing charges for work that is rolled back. Charging by elapsed time would punish honest users of a slow or distant database. |
| A Tallyboard member wrote 70 values of 1 MB, and a colleague's list of activity was refused as `over_budget`. | Only the app knows how long a title may be. The checklist now asks for `CHECK` constraints. |
| After `RENAME salary TO old_salary` and `ADD salary`, everybody read `old_salary`. | It is the same as adding a column and copying into it, which no tracking would catch. A list under `columns` prevents both. |
| A member inserted an issue with the next value of Tallyboard's `new_id`, and the next insert that used the sequence failed. | That sequence is no column's default, so the catalog does not tie it to the table. |
| A signed-out client is sent the names and types of all synced tables. | All clients share one schema. It has no rule and no row. |

## What did not work

- **Hidden rows and columns** through `select`, `min`, `max`, `sum`, groups, counts for each row, a search and its negation, orders with cursors, `or` with `true`, negated `exists`, many-to-many relations, joins on a hidden column,
  and the names of Levada's own tables. Signed out: relations, counts and `exists` that lead to tables which are not public, and `is` with a missing claim.
- **Undeclared variants** of a declared query: a higher, repeated or missing limit, a cursor, an aggregate, a nested filter, a relation, and the words that only declarations have.
- **Resuming by content** with the true fingerprints of another user's replica. The node kept only the rows that both may read.
- **Another user's client id,** signed in and signed out; another user's token on a signed-out socket; and a signed-out write.
- **Writes:** upserts onto hidden rows, giving a row away, joining a team, promoting oneself, unlocking, taking the next `serial` id in three spellings, a temporary id as another table's key, and a column under a unique
  index on an expression. A right and a wrong guess of a hidden salary got the same rejection, and so did a hidden and a missing row.
- **Tallyboard's mutators,** with lists, null, SQL and `{"param": …}` for ids, and with the names `constructor`, `__proto__` and `levada.probe`. An argument `{"auth": "sub"}` is read as the caller's own claim, which it could have typed anyway.
- **26 extreme values,** of ten types, under 23 live queries of another user: 900 KB of ligatures, accents or distinct words, JSON that is 9,000 deep, and the ends of each range. No query failed, and none cost the node over 0.3 s.
- **1,500 sockets with damaged** hellos, resumes, writes and queries. There was no panic, no `internal` error and no hidden value.
- **The admin port,** with an empty token and with paths such as `/metrics/../stats`. All but `/metrics` and `/healthz` answered 401, no label of a metric came from a client, and a node listened on no third port.

Not tried: timing, TLS, `jwks_url`, the ports of a cluster's log, Docker itself, and Next.js's own server, whose sign-in believes anybody by design.
