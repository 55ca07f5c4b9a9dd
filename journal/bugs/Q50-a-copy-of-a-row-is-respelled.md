# Q50. A copy of a row was not quite that row (partly open)

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** An app inserted `{...row, id}`. The copy's arrays started at 1, and a `bpchar` without a length had no trailing spaces. In TypeScript, a column that held a JSON `null` was SQL's NULL, which a `NOT NULL` column refuses.
A `json` column lost its white space, and `19.90` became `19.9` if it was the whole value.

**Cause.** What the app reads says less than what Postgres stores. [An update](Q3-saving-a-row-changed-its-json.md) takes the rest from the value that it replaces, but an insert replaces nothing.

**Fix.** What is read remembers what Postgres had (`replica/stored.ts`), on the device and on the backend. A list or an object does so in a field that is not enumerable. A `null` or a number cannot, so its row gets a field whose name is a symbol, which `{...row}` copies.
The symbol's description has the column and the text. Its value is `undefined`, so `toEqual` passes over it, as do `JSON.stringify` and `Object.keys`. Only the rows that need it have one.
Bounds travel in [a new literal](Q51-arrays-of-json-are-respelled.md), also from Go.

**Tests.** "a copy that is made on the client", and on the backend, in `packages/server/test/round-trip.test.ts`, and `TestACopyKeepsItsArraysAndAChangeKeepsTheOtherElements`.

**Cost.** A strict test of equality, such as `assert.deepStrictEqual`, sees the symbol. A value of a `json` column keeps its text in memory for as long as the app keeps the value.

**What an attack found.** The symbol stopped pages that are rendered on a server ([Q70](Q70-a-snapshot-could-not-be-serialized.md)). And lists and objects first remembered in a `WeakMap`, which does not know
their proxies. So a copy of a row that had been in Vue's `reactive` lost its bounds, dimensions and spellings. The test now also copies by way of such a proxy.

**A second attack (C82).** Rows in a tab that does not lead, and rows that were read from storage after a reload, have their marks in Chromium and in Firefox. But a column that is newer than the app's schema was written without its type.
So an app that saved or copied `{...row}` after a migration turned that column's JSON `null` into SQL's NULL, `19.90` into `19.9`, and lost its bounds. The type now comes from the replica. See `packages/client/test/added.test.ts`.

**Trailing spaces.** A device was sent `'ab'` for a `bpchar` without a length that held `'ab  '`. Its cells now keep the spaces, and its type has the fold `spaces`, so comparisons and sort keys leave them out as those of `citext` leave out case.
That replaced the special cases that kept the spaces in an update, and one write can now change `'ab  '` to `'ab'`. As for `citext`, groups by such a column and joins to another type are refused, and an app must generate its schema again.
The tests are `packages/client/test/copy.test.ts`, and `packages/server/test/bpchar.test.ts`, which compares nodes, devices and mutators with Postgres.

**Prefetched rows.** A snapshot must be plain data, so its rows had forgotten everything. What they remember now travels beside them as JSON (`memoryOf`), and the page gets a copy that has it again (`withMemory`).
The snapshot itself stays plain, since some frameworks serialize it after rendering. A JSON value that JavaScript would respell is in the page twice, and the bundle grew past 46 KB. The test is "a copy of a prefetched row" in `prefetch.test.ts`.

**What failed: the same for a mutator's arguments.** We passed arguments through those two functions and on to the code that makes a write's values. An honest row came out right. But arguments come from anybody, and a mutator cannot check what it cannot see. Each of three forged memories worked.

- A mutator that writes `{...args, approval: null}` wrote a JSON `null`, for which `approval IS NOT NULL` is true.
- A list `["guest", "admin"]` was written with the lower bound 0. The mutator had checked its first element, and SQL's `roles[1]` is the second.
- `[0]` was written as `[0e-16000]`, which Postgres stores with all those zeros.

The last could be refused. The first two are just what an honest copy needs, so no test can tell them apart. A hole in every mutator is worse than the bug, so arguments still carry only what they show.

**What is open.** That, and a row that the app has itself passed through `JSON.stringify` or `structuredClone`. There the client gets the same input in two histories that should end differently:
`insert("doc", structuredClone({...row, id: 2}))`, with a JSON `null` in `row.meta`, passes the very value that `insert("doc", {id: 2, meta: null})` does, which means SQL's NULL. So it is for a `null` or a number that is taken out of its row,
as in `{meta: row.meta}`. The client can neither store the right value nor refuse only the wrong one, unless apps stop reading a JSON `null` as `null` and an array as a list.
Looking for a held row with equal values would change an SQL NULL that the app meant. No digit is lost, and a mutator can copy a row exactly by reading it again. `packages/client/test/q50.known.ts` shows it.

**A last look.** We weighed three more ways, and built none. A clone either shows the app something that a fresh value lacks, or it does not, so there is no fourth kind.

| way | why it fails |
|---|---|
| Take the stored form from a held row whose values read the same. | An app fetches a row with a JSON `null`, and then inserts `{id: 2, meta: null}`. Whether that came from a clone or from a blank form, the client has seen the same calls with the same values, so one of the two is stored wrongly. The blank form is the common case. And whoever can write a row that others read would choose what their inserts store: a JSON `null` that passes `IS NOT NULL`, or an array that starts at 0. |
| Refuse an insert that reads like such a held row. | It refuses the blank form too, so one user's row would stop the others' ordinary inserts. If all columns must match, it misses every copy whose title was changed. |
| Put the memory in an ordinary field of the row, which clones keep. | Rows would have a field that no table has, depending on what other users have stored. `Object.keys`, strict validators and ORMs would meet it at random. It would not help `{meta: row.meta}`, and in a mutator's arguments it is the forged memory above. |

A clone that is saved back to its own row is not affected, since the key says which stored value is meant.
