# Ranges inside JSON, and two things that our tests never had

**Problem.** [505](0505-inside-arrays-and-json.md) gave equalities inside a `jsonb` value an index and routes, but not ranges. `info.minutes >= 180` read every row, and every change to the table reached it.

| option | outcome |
|---|---|
| Tell the developer to add a generated column. | What we had. It works, but needs a migration, and [slows the table's writes](0502-every-column-syncs.md#generated-columns). |
| Tokens for the leading digits of each number, as in Lucene's old trie fields, in the index of contents. | Not built. It would serve routes too, but it multiplies the tokens of every number and string, queried or not, and a range becomes dozens of searches. |
| **A column of a node's own index, or of a route's order, may have a path.** | Chosen, in `12ad5af`. The planner, the advisor and the range index then treat it as they do a range of a column. |

The key of a part is only roughly in order: a number is rounded to a double, and a string is cut at 40 bytes. Bounds are therefore always inclusive, and each row that is found is tested anyway.
Numbers and strings lie apart, since a comparison of one with the other is unknown.

On 20,000 posts, counted in rows read (`TestTestsOfArraysAndJSONAreIndexedAndRouted`):

| test | rows found | work without the index | with it | inserts that reach the view, of 20,000 |
|---|---|---|---|---|
| a number is at least some value | 40 | 23,583 | 70 | 40 |
| a number is between two values | 40 | 23,474 | 101 | 60 |
| a string is less than some value | 20 | 23,433 | 59 | 40 |
| the newest 30 whose number is over some value | 20 | 23,433 | 97 | 20,000 |

A view has one range, and a list with a limit spends it on its order. The last list is not full, so that range is everything. The router then tests each of those rows, and queues no repair. A range of a plain column has the same limit.

## No random case had an index of the node's own

To test the new index we looked for the random cases that use one, and there were none. Their tables have a few dozen rows, so the advisor never wanted an index. The indexes of words and of contents had tests of their own,
but had never been compared with Postgres under crashes, migrations and random plans.

Since `696d7f1`, most cases of `TestRandomSearches` and of the new `TestRandomNested` build every index that any lookup lacks. We ran 4,600 seeds of each, and none failed. Four planted bugs were each found within 600 seeds:
a strict bound of a path, a route's bounds reversed, an inverted [sieve](0703-the-slowest-search-and-count.md), and a removed key that stays in a count's set.

## One test had an ordinary collation

[702](0702-no-node-started-on-an-ordinary-database.md) found that no node started on a database whose default collation is not C, and added one test. Now the private Postgres of every end-to-end test, of the TypeScript tests and of the demo has ICU's root collation.
All passed unchanged, but for two generated schemas that now say `collated`. A lab workload can ask for the same with `human_order`.

`money` and `"char"` now have `=`. The text of `money` depends on `lc_monetary`, so under a German setting a rule with `price != "$0.00"` would have let every row through. The catalog therefore notes how the database prints one amount, and the test is refused unless that is in dollars.
