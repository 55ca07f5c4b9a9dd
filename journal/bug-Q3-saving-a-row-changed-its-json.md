# Q3. Saving a row back changed values that the app had not touched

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
Taking every `json.RawMessage` of `null` for JSON's changed the SQL NULLs of a row that had been through `Row.MarshalJSON`, so a row of nothing but such literals keeps its old meaning.

**What is left.** A device that no longer knows the row, or inserts a copy of it, writes SQL's NULL for a JSON `null`, and may write `19.90` as `19.9`. A float's `-0` is `0` in a mutator's arguments.
No digit is lost in any of these.
