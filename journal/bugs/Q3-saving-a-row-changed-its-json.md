# Q3. Saving a row back changed values that the app had not touched

**Found by.** The review of b9051ec.

**How it showed.** An app read a row, and saved `{...row, title}` or `{...row.meta, theme}`. In Postgres, `1234567890123456789` inside JSON became `1234567890123456800`, `19.90` became `19.9`, and a JSON `null` became SQL's NULL.
A `json` column lost its order and white space, an array its bounds, a `jsonb[]` its dimensions, a float's `-0` its sign, and a `bpchar` without a length its trailing spaces. Mutators on the backend did the same, and so in part did the Go client.

**Cause.** What an app reads says less than what Postgres stores, and a write sent every column that it was given. The protocol had no literal for a JSON `null`.

**Fix.** There are four parts.

1. A number that a double would round is read as `{ $number: "DIGITS" }`. A class or a `bigint` would not survive `structuredClone` or `JSON.stringify`, and this is itself JSON, so it passes through forms, snapshots and mutators' arguments.
2. JSON is written against the text that it replaces, and what reads the same keeps its spelling (`replica/json.ts`). A client has that text in its replica, or among the last MiB of read rows that have left a table. The backend selects it just before the update.
3. The literal `{"$json": "TEXT"}` carries a text exactly. Clients use it only where the plain value would not do. The node counts the exponents inside it, as it does for plain JSON.
4. An update keeps a stored array or `bpchar` that reads as the given one (`internal/write/assign.go`, and `change.ts` on the backend).

**Tests.** `packages/server/test/round-trip.test.ts` and `TestARowThatIsSavedBackKeepsEveryValue` compare Postgres's text before and after. `TestAnExponentCannotHideInSpelledJSON` guards the new literal.

**Cost.** A new literal, so nodes must be upgraded before clients. An app sees an object where it saw a rounded number. Reading a JSON cell takes one more pass over its text. A mutator's update or upsert of a JSON column takes one more statement. The bundle grew by 1.2 KB gzipped.

**What failed.** Leaving unchanged columns out of an update would make a write depend on what the device happened to hold: setting a value back to the one shown would not undo another user's change.
Taking `null` for JSON's in a `NOT NULL` column changed SQL's NULLs when the app's schema did not say that the column may have them.
Taking every `json.RawMessage` of `null` for JSON's changed the SQL NULLs of a row that had been through `Row.MarshalJSON`. Exempting rows of nothing but such values was not enough, since one changed value ended the exemption.

**What a second look found.** Each of these has a test in `round-trip.test.ts` or `e2e/round_trip_test.go` that failed before.

- A device that did not know the row, as after server rendering, still wrote SQL's NULL over a JSON `null`, and `19.9` over `19.90`. Its operation now lists such columns in `keep`, and the node leaves a stored value that reads the same.
- In Go, a row that had been through `Row.MarshalJSON` lost its JSON `null`s, or with one changed value its SQL NULLs. The column of such a `null` is now listed in `keep`. The one that `Row.Get` or `JSONNull` gives is known to be JSON's.
- A row could not be saved back if a column that the user may not change had bounds, a JSON `null`, or `json` that `jsonb` refuses. The check now looks at what an update would store.
- A stored object `{"$number": "DIGITS"}` became a number when it was copied, and a long number that moved to its place became an object. Such a field is now read with a further `$`.
- A user who stored deeply nested `json` made every later write to that column throw.
- An array of `bpchar` lost its trailing spaces.
- `keep` at first covered a whole operation. In Go, one `null` of unknown kind then made a `nil` for another column leave its JSON `null`, and `1.50` leave `1.5`, though the write was
  reported saved. It now names its columns; see `TestANullOfUnknownKindKeepsOnlyItsOwnColumn`.

These add 0.1 KB to the bundle. Reading JSON that is full of numbers such as `1.0` takes about 0.5 s for each MB, where `JSON.parse` takes 0.02 s.

**What is left.** Some [copies of rows](Q50-a-copy-of-a-row-is-respelled.md). [Arrays of JSON](Q51-arrays-of-json-are-respelled.md) were mended later. A mutator's arguments are JSON, so they have no `-0`, and [refuse `NaN` and infinities](C50-nan-reached-a-mutator-as-null.md). No digit is lost in any of these.
Inside the value of a JSON column, a row operation [refuses those too](C51-nan-inside-json-is-saved-as-null.md).
