# NAT4. A temporary id was saved as a number

**Found by.** An independent tester of the native clients.

**How it showed.** A Dart app showed a mutator's new row under an id from `temporaryId()`, and added a note to it. The note was saved with that 16-digit id.

**Cause.** The core knew an id to be temporary only once an insert had it as its `serial`.

**Fix.** All ids come from one counter, which knows what it has given. One that is in a write, and that no insert makes, is remembered as having no row, also for later launches. A write that sends it is rejected as `missing_id`. A guess that only shows it is not.

**Tests.** `TestATemporaryIDThatNoInsertMakesIsNeverSent`.

**Cost.** Such a write fails, and does not reach its row: that would need labels in a guess, as Go's mutators have.
