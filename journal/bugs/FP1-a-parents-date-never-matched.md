# FP1. In Go, a guessed row whose parent's key has a date never matched

**Found by.** An independent tester of the fixes to devices.

**How it showed.** A mutator booked a slot by its room and its time. A write to the booking was rejected as `missing_id`, though the backend had made the same row.

**Cause.** [TE2's fix](TE2-go-matched-a-row-with-another-parent.md) made every foreign key agree. Rows are compared as they are spelled, and Go spells a date or a timestamp otherwise than a backend.

**Fix.** The Go client leaves those columns out. One spelling would not do, since a backend passes on a time from the arguments as Go has spelled it.

**Test.** "a parent's date" in testdata/guesses.json.

**Cost.** In Go, a parent that differs only in a time counts as the same. That is a case of N20.
