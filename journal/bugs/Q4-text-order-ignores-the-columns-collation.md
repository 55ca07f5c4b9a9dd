# Q4. Text was ordered in one way whatever its column's collation

**Found by.** The review of b9051ec.

**How it showed.** A list that was ordered or bounded by text had other rows than the same SQL. On a database with the C library's `en_US.UTF-8`, 69 of 71 pages of song titles differed.
Under a Swedish collation, `name < 'B'` included Åberg.

**Cause.** Levada kept one bit of a collation, and put every column that was not in byte order into ICU's root order.

**Fix.** A browser cannot have the C library's tables, so such an order is refused. `levada.locale` reads a collation's provider, locale and rules from the catalog, and `upstream/locale.go` judges them.
A column whose order is neither by bytes nor ICU's root is marked `Unmatched`. That refuses `orderBy`, ranges, `min`, `max`, and a cursor that starts with the column, in queries, rules, declarations and a backend's reads.
The refusal names two remedies: the column's `byte_order`, or `"text_order": "levada"`. `levada init` always writes the second and says what it means, since the production database may have another locale than the developer's.
The collation `C` is marked too in an encoding such as WIN1252, whose bytes sort otherwise than those of UTF-8.

Where SQL promises no order, nothing is refused: for groups, and for a text key that breaks ties. An endless list ends each page with `through`, which tests the key with `<=` among the rows that tie.
The parser knows that form (`pageEnds`, since [H41](H41-half-of-a-pages-end.md)), or every such list of a table with a text key would have been refused at its second page.
At first it went by the form alone, so a filter such as `archived is not null or code <= 'B'` was answered in the wrong order. The key must now follow that column in the query's own order.

| option | outcome |
|---|---|
| Sort some probe texts in Postgres, and compare. | Not built. No probe proves two orders equal, and describing a table must read only the catalog's rows. |
| A setting that lists collations by name. | Not built. One locale has several names (`en_US.utf8`, `en_US.UTF-8`), so a deployment would fail on a spelling. |

**Tests.** `TestAnOrderOfTextIsPostgresOwnOrRefusedOrAskedFor` and the other tests in `e2e/collations_test.go`. `TestEveryCollationOfPostgresIsMatchedOrRefused` goes through all of Postgres's collations.

**Cost.** An installation on `en_US.UTF-8` must add the setting before it upgrades. **Left open:** under ICU's root order itself, rare characters still have other places than in Postgres (Q20).
