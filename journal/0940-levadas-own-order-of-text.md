# 940. Levada's order of text is its own

**The problem.** Nodes and devices sort text by a small table. For 13 languages of ICU we called that Postgres's order, and needed no setting. It was not: of 193,000 random texts of assigned characters,
27,266 neighbours were the other way round under ICU 72. [Five attempts](bugs/Q20-rare-characters-have-other-places-than-in-icu.md) to match ICU failed. Under `en_US.UTF-8`, with the setting that `init` writes,
5 of the first 50 of this repository's commit subjects were not among Postgres's first 50, while promise 5 said that every answer is Postgres's.
And a rule such as `name < 'm'` was judged by the table for reads and by ICU for writes.

**The decision.** The only order of Postgres's that Levada claims is that of bytes. Other text is sorted only if the configuration says `"text_order": "levada"`, and then by the frozen table.
The list of languages is gone, and so is the second order that we chose by asking ICU about curly quotes. We kept the order in which `O’Brien` is beside `O'Brien`.

- **A rule** may not have a range of such text. A range of bytes is compared in UTF-8 in SQL too: in a WIN1252 database, `€ > é` held for a read and not for a write.
- **A mutator's read** uses the column's own collation. It used `"und-x-icu"`, which was neither order, and kept Postgres from sorting by the column's index.
- **The lab** gives the collation `C` to a column of which a workload's rule has a range. Its checker still lets ICU's root collation stand in for the table, and now spells curly quotes out for it.

**The upgrade.**

| option | outcome |
|---|---|
| Always refuse, until the line is added | Not built. A cluster's configuration is stored in Postgres, so editing the file would not be enough. |
| Remember the old behaviour beside the configuration | Not built. A column would have the order without saying so, for ever. |
| Migrate the stored configuration | Not enough alone: `apply`, or a lone node with a changed file, replaces it a moment later. |
| Migrate the stored configuration if it stays in force, and otherwise refuse | Chosen. A rule with a range is refused too. All this is in the upgrade's transaction. A rolling upgrade on ICU with 12 devices and 582 writes showed no problem, and its longest pause was 2.0 s. |

**A wrong guess.** We first moved the test for byte order from the installed SQL to Go, supposing that every upgrade starts a new epoch. It does not, and the last release's tailers go on reading that field.
So the field stays, and the upgrade itself ends an epoch whose indexes had the other place for quotes.

## `citext` and the final sigma

ICU lowercases `Σ` by whether its neighbours are letters or marks, and each version of Unicode adds to both. A node leaves a doubtful `Σ` as it is, so that two keys never merge; `=` could therefore miss a row.

| option | outcome |
|---|---|
| Ask Postgres for the class of every character | Not built or measured. It would be exact, but takes some 135,000 probes where the catalog is read, which includes the app's own migrations. Devices would need the classes too. |
| Refuse a value that has a sigma beside a doubtful character | Chosen. Only such a value can equal such a row. The test checks every character up to U+1FFFF on both sides of a `Σ`, against two versions of ICU. |

A join, a group and a pattern have no such value to refuse, and stay a known issue.

**Cost.** With tests and documents, 517 lines added and 564 deleted for the order, and 90 lines added and 8 deleted for the sigma. Each node copies Postgres once more.
