# H120. A stand-in without its mark is still saved (open)

**How it shows.** As [H107](H107-stand-ins-were-saved.md) did, in these cases:

- The row was read while its insert was pending, and is saved after the outcome. [Letting the mark count then](H180-H181-H182-marks-outlived-their-stand-ins.md) lost edits.
- The row was read from [an upsert of a row that was not held](H300-an-upserts-made-up-values-were-saved.md), and is saved after the real row has arrived.
- The row is copied to another table, or by an upsert to another key.
- The row has been through JSON or `structuredClone`, or its fields were copied one by one, as Solid's `reconcile` does. That loses its symbols.
- The row is deleted, and the same object is inserted again, as an undo does.
- A form inserts a copy under another key, and then updates that copy from the same object, whose mark still names the first row.
- The row is in a mutator's arguments.
- A trigger sets the column. The schema does not say so, and the NULL that is shown has no mark.
- The client is Go's, which shows NULL for every column that was left out, and whose `Values` the app fills one by one.

A stand-in is also saved from an old copy of the row, if another write on the device has changed that cell since.

**Found by.** A tester of the clients, by reading, and the developer who fixed H107. A tester of the fixes showed the upsert, the undo, the form and `reconcile`.

**What was tried.** A row in a mutator's arguments listed its stand-ins in a field `$standIns`, from which the backend made the marks again. That was taken out before it landed, because arguments cannot be trusted.
With `tx.update("post", { ...args, reviewers: [] })`, a user could send `reviewers: []` as a stand-in, and the column that the mutator meant to clear would have been left alone.

We also built stand-ins as fields that are not enumerable, so that every copy of a row lacks them. All six cases of this bug's test passed, and so did that of [H184](H184-a-chosen-value-is-taken-for-a-stand-in.md).
But a copy then lacks what its type promises: with `created timestamptz NOT NULL DEFAULT now()`, `{ ...row, selected: false }.created.slice(0, 2)` threw for every new row. That use is far commoner than the bug, so we took it out.
It also brought back the first case of H184, and lost an undo that saves the very row that was read.

**What was not built.** Leaving the fields out of the arguments breaks a mutator that reads one, such as `row.tags.length`. Refusing such a row refuses every offline edit of a new row that has `created_at DEFAULT now()`.
Going by the value alone, which is all that Go has, would drop an update that sets the column to NULL on purpose.

**What could work.** An update could say in the protocol which values the device was showing, and a node could leave those columns alone. That would not cover a mutator.

**Test.** packages/client/test/h120.known.ts.
