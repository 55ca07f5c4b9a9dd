# Q50. A copy of a row was not quite that row (partly open)

**How it showed.** An app inserted `{...row, id}`. The copy's arrays started at 1, and a `bpchar` without a length had no trailing spaces. In TypeScript, a column that held a JSON `null` was SQL's NULL, which a `NOT NULL` column refuses.
A `json` column lost its white space, and `19.90` became `19.9` if it was the whole value.

**Cause.** What the app reads says less than what Postgres stores. [An update](bug-Q3-saving-a-row-changed-its-json.md) takes the rest from the value that it replaces, but an insert replaces nothing.

**Fix.** What is read remembers what Postgres had (`replica/stored.ts`), on the device and on the backend. A list or an object does so in a field that is not enumerable. A `null` or a number cannot, so its row gets a field whose name is a symbol, which `{...row}` copies.
The symbol's description has the column and the text. Its value is `undefined`, so `toEqual` passes over it, as do `JSON.stringify` and `Object.keys`. Only the rows that need it have one.
Bounds travel in [a new literal](bug-Q51-arrays-of-json-are-respelled.md), also from Go.

**Tests.** "a copy that is made on the client", and on the backend, in `packages/server/test/round-trip.test.ts`, and `TestACopyKeepsItsArraysAndAChangeKeepsTheOtherElements`.

**Cost.** A strict test of equality, such as `assert.deepStrictEqual`, sees the symbol. A value of a `json` column keeps its text in memory for as long as the app keeps the value.

**What an attack found.** The symbol stopped pages that are rendered on a server ([Q70](bug-Q70-a-snapshot-could-not-be-serialized.md)). And lists and objects first remembered in a `WeakMap`, which does not know
their proxies. So a copy of a row that had been in Vue's `reactive` lost its bounds, dimensions and spellings. The test now also copies by way of such a proxy.

**What is open, and why.** In both cases the client gets the same input in two histories that should end differently, so it can neither store the right value nor refuse only the wrong one.

- `insert("doc", structuredClone({...row, id: 2}))`, with a JSON `null` in `row.meta`, passes the very value that `insert("doc", {id: 2, meta: null})` does, which means SQL's NULL. So it is after `JSON.stringify`, in a mutator's arguments,
  and for a `null` or a number that is taken out of its row, as in `{meta: row.meta}`. Looking for a held row with equal values would change an SQL NULL that the app meant.
- A device is sent `'ab'` for a `bpchar` that holds `'ab'` or `'ab  '`, which Postgres holds equal, and which `::text` gives alike. Sending the spaces would give equal values different cells, and
  [take groups and joins away](bug-Q24-a-bpchar-loses-its-trailing-spaces.md) from every such column, for spaces that no comparison can see. We did not build that.

No digit is lost in either case, and a mutator can copy a row exactly with `INSERT … SELECT`. `packages/client/test/q50.known.ts` shows the second.

**A second attack (C82).** Rows in a tab that does not lead, and rows that were read from storage after a reload, have their marks in Chromium and in Firefox. But a column that is newer than the app's schema was written without its type.
So an app that saved or copied `{...row}` after a migration turned that column's JSON `null` into SQL's NULL, `19.90` into `19.9`, and lost its bounds. The type now comes from the replica. See `packages/client/test/added.test.ts`.
