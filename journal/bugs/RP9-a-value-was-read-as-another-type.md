# RP9. After a column was retyped, a write's value was read as the new type

**Found by.** An independent tester who tried what users of similar products had reported.

**How it showed.** A `text` column that held JSON became `jsonb`. A queued write, and one from an older app, were saved as JSON strings. A `date` for a column that had become `timestamptz` showed as the evening before in New York.

**Cause.** A literal does not say its type, and the node read each by the column's present one.

**Fix.** The TypeScript client's operations name their values' types. A value that was read from the replica has the replica's type (FD1, FD2), and any other that of the app's schema.
If a type differs, internal/row/retyped.go converts the value as Postgres would a driver's, or rejects the write where the meaning could change.
Writes that the last release queued get the types of the device's stored schema when they are first loaded. Those are stored before any patch can replace that schema.

**Tests.** `TestAValueThatWasMadeForAnotherTypeKeepsItsMeaningOrIsRejected` and packages/client/test/retyped.test.ts.

**Cost.** A write is longer by the names of its columns and their types, which count towards its limit.

**What failed.** To reject every `timestamp` for a `timestamptz` broke `TestAWriteWaitsForItsNodeToHearOfAnotherType`. A value with an offset of its own names one instant, so that is stored.

**What is left.** A client of the last release names no types. At first the Go client did not either, since its replica's were the wrong ones (FD4).

## The Go client

**Fix.** [Entry 1430](../1430-what-a-go-program-has-seen.md). A write names the types that its own run has seen, and the node rejects a value that the two types would read differently. A string that spells an object or a list is always rejected for a JSON column.

**Tests.** e2e/govalues_test.go and client/core/seen_test.go.

**Cost.** A write is longer by a label for each column that it gives a string. A program that stores a document inside a JSON string must give a `json.RawMessage`.

**What is left.** A program that first connects after the migration, for a string that spells a JSON scalar, and for times. Its bytes are the same as those of an updated program.

**FH7.** An independent tester of this fix showed that a connected program's dates are misread too, once it has seen the new type. Keeping the former label would bring back FD2, so that case stays open under RP9.

## Why what is left has no fix

Take two Go programs that start after `note` has changed from `text` to `jsonb`. One was written before the migration, and gives `"42"` for the number. The other was written after it, and gives `"42"` for the string, as the manual says.
They can be the same source, with the same storage and the same messages from the node. So whatever Levada does with one it does with the other: it stores a wrong value for one, or rejects the valid write of the second.

So it is with a `time.Time` at midnight in UTC, which is both a date and an instant. Under FH7 the second program is one that has run the migration itself.

Only the program can say which it means. To make every program declare its types would break those that follow the manual today.
