# Q51. A change of an array of JSON is not exact (open)

**How it shows.** When an app changes a `json[]` or a `jsonb[]`, the JSON `null`s among its other elements become SQL's NULLs, a `19.90` can become `19.9`, and further dimensions become lists inside the elements.
A write that only respells an element, or reorders the keys of a `json` element, has no effect. An array that is saved back unchanged is kept exactly.

**Cause.** An app reads both kinds of null as one, and a dimension as it reads a list. An update therefore keeps the whole array if it is equal as `jsonb`, and otherwise stores what was given.

**Why it is open.** Once elements have been added or moved, nothing says which stored element a `null` stands for, and the literal of such an array has no form for its dimensions. `packages/client/test/q51.known.ts` shows the bug.
