# 974. Asking Postgres about the final sigma, and a trial of text

Entries [940](0940-levadas-own-order-of-text.md) to [942](0942-rare-scripts-in-a-search.md) were tried by somebody who had not written them. The design held, and three parts of it were replaced.

## The final sigma

ICU lowercases `Σ` to `ς` if a cased letter comes before it and none after, passing over marks. Each version of Unicode has other letters and marks.
A node left a doubtful `Σ` alone, refused `=` on it, and could still answer a join or a pattern wrongly. That was the last known wrong answer.

| option | outcome |
|---|---|
| Ship the properties of each version of Unicode | Not built. Postgres does not name ICU's Unicode before version 17, and a later one would have to be refused. |
| Ask wherever a column's type is read, as we do for capitals | Not built. The question takes 62 to 84 ms, and types are read for each column inside the app's migrations. |
| Keep the answer in a setting of the session | Not built. Whoever runs a migration could forge it. |
| Ask once for each library, and keep the answer in a table | Chosen. Installing asks, and so does a tailer that connects and finds another library. That check takes 0.3 ms. |

A type carries only how its library differs from Unicode 15: nothing for ICU 72, 198 bytes for ICU 78, and 486 for ICU 60. If that changes, a `citext` column is filled again, as for new capitals.
The table of Unicode 15 takes 2.6 KB, for which the client's bundle has no room, so a node sends it with a schema that needs it. The bundle grew by 249 bytes.
The refusal, the doubt, and the second way of lowercasing for `ilike` are deleted.

Postgres 18's own `PG_UNICODE_FAST` had the same fault, and has a rule of its own: it makes `.Σ` final, where ICU does not. The real properties alone would have missed that. It is one more question.
Every character up to U+1FFFF, in four places beside a `Σ`, is now lowercased as in ICU 60, 72 and 78 and in that collation.

The last release's TypeScript client still goes by the browser's Unicode. Given two keys that only Postgres tells apart, it merged them, and its query stayed partial.

## An upgraded app's next deploy

The upgrade added `text_order` to the stored configuration, and the next `apply` of the unchanged file took it away, with every sorted list.
Refusing that file would keep a lone node from starting. Letting any file without the line inherit it would make removing the line do nothing, for everybody.
So the upgrade marks the tables that it migrated, and only those keep their order, until a file says `"postgres"`. The upgrade then has no reason to refuse such a file either.
It also runs when `levada resume` upgrades an old dump, which it had skipped; no test checks the order after that.

## The lab's ranges of text

The lab altered a column to `COLLATE "C"` if a rule had a range of it. That failed under a view. It would also change what `ilike` means there, and miss a database that had been seeded before.
The lab now does what the manual tells users to do: it lists the column under `byte_order`, and tells the checker.

## What held

| trial | result |
|---|---|
| One rule for reads and inserts: ranges, equality, patterns, elements and cursors. 15 kinds of column, with and without `byte_order`, in 8 databases of ICU, the C library and Postgres's own locales, on 15, 17 and 18 | A rule was refused by `apply`, or else the node and the SQL agreed: 48,526 rows, and no difference. |
| Pages of old and new clients, `prefetch` and `tx.read`, on `citext`, `char(n)` and a domain, under ICU 60 and 78 | As documented, but for the old client's keys above. |
| Rolling upgrades from `ee4c080f` with an unchanged file, under ICU 60, 72 and 78 | 1,578 writes, and no problem. The longest pause was 4.4 s, on busy cores. |
| The tutorial; 13 workloads at the scale 0.002; 3,000 of the oracle's seeds | No wrong answer. |

## The checkers

Four had lost something, which is restored.

- The scene `words` expected Levada's order in a database of the locale `C` too, and so reported 2,811 right states as wrong. It had also lost its only read rule with a range.
- The test of curly quotes checked the places of 6 names, and no longer of all 24.
- The test of a list that follows a change of ICU had no successor. The sigma now has one.
- The test of skipped operations had lost its upsert that loses a race, and its insert that loses to a hidden row. Both still pass.

**Cost.** With tests and documents, 365 lines added and 164 deleted for the sigma, 124 and 44 for the upgrade, and 54 and 66 for the lab.
