# 801. A review of search and column families

Search, `select`, column families and their neighbours came after the last hunt for bugs. We read their code, and attacked them with a real Postgres, real nodes and the TypeScript client.

## What broke

- **R1:** [a hidden column was shown under another name](bugs/R1-a-hidden-column-under-another-name.md), in six ways.
- **R2:** [saving a row back changed the JSON of a family that the device had dropped](bugs/R2-json-of-a-dropped-family-was-respelled.md).
- **R3:** [a search took the letters of some scripts for spaces](bugs/R3-a-search-took-letters-for-spaces.md).

## What held

- **Odd Unicode.** 42 texts, each also negated, over `text`, `citext`, `char(8)`, `name` and an ICU collation. They had final sigmas, Hangul, kana, a byte order mark, a lone surrogate and `LIKE`'s wildcards.
  The node's rows, its count and the device's own answer agreed. A NUL, or over 256 bytes, is refused.
- **Changes of families.** 15 steps of `levada apply` and migrations divided a table, reordered and merged its families, gave and took their rules, changed a hidden column's type, and truncated it.
  After each, a connected client and one that reloaded from storage had the answers of a new one, for a list, a `select`, a sum and a search. The exception is below.
- **Ranges in JSON and searches, live.** 696 random counts, sums and lists over 30,000 rows, with the JSON in one family and a searched column in a guarded one, agreed with SQL after a change.
  The values included `1e400`, `1e-400`, numbers that share a double, and strings that differ after 40 bytes.
- **Rules.** A hidden column went when a new token lacked the role, and when the row that the family's rule looks up was deleted. A visitor who had not signed in got none. Another table's rule can test a hidden column without sending it.
  Making it the primary key closes the table. `"read": null` and `"Read"` are refused. Cursors, `max`, groups and negations see only the readable cells.
- **Rejections** for a `CHECK`, a `NOT NULL` and a unique index quote no row, and an upsert does not confirm a guess.

## What we saw and left

- A query that is refused because its column was renamed stays refused for a connected client when the column gets its name back. A new client is answered. The protocol says that such a refusal is final.
- A unique index over a hidden column and a writable one tells whether two hidden values are equal. That is of a kind with the `CHECK` that promise 80 excepts.

## What we only read

Frozen views, the hold for busy clients, and `verify`. We found nothing there, and ran no case of our own against them, nor any against the Go client's search.
