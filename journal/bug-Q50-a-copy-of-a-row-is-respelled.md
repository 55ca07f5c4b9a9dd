# Q50. A copy of a row is not quite that row (open)

**How it shows.** An app inserts `{...row, id}`. The copy's arrays start at 1, and a `bpchar` without a length has no trailing spaces. In TypeScript, a column that held a JSON `null` is SQL's NULL, which a `NOT NULL` column refuses.
A `json` column loses its white space, and `19.90` becomes `19.9` if it is the whole value or the row has been cloned. That also happens when a device changes JSON in a row that it does not know. No digit is lost.

**Cause.** What the app reads says less than what Postgres stores. [An update](bug-Q3-saving-a-row-changed-its-json.md) takes the rest from the value that it replaces, but an insert replaces nothing.

**Why it is open.** A `null` or a `19.9` in JavaScript cannot carry where it came from. Reading them as objects, like long numbers, would break every app that tests or adds them.
Looking for a held row with equal values would be a guess, and would change an SQL NULL that the app meant. A mutator can copy a row exactly with `INSERT … SELECT`. `packages/client/test/q50.known.ts` shows the bug.
