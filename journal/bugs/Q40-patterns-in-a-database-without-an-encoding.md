# Q40. A pattern counted characters where Postgres counts bytes

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** In a database with the encoding `SQL_ASCII`, which `initdb` makes under the locale C, `like 'caf_'` found café. Postgres finds it with `'caf__'`.

**Cause.** There each byte is a character to Postgres, for `_` and for the padding of `char(n)`. Nodes and clients always went by UTF-8.

**Fix.** Types there have `"lower": "bytes"`, and patterns then go by bytes.

**Tests.** `TestAPatternCountsBytesInADatabaseWithoutAnEncoding`, and `fold.test.ts`.

**Cost.** In such a database, a node copies each text that it matches against a pattern.
