# RWA5. A copy of a rejected mutator's guess replaced another user's edit (partly open)

**Found by.** An independent tester of conditions.

**How it showed.** A form copied a row that showed a mutator's `version + 1`. Bob saved that version, the mutator was rejected, and the form was saved over his report.

**Cause.** A write remembered only its first and its last guess, and a kept mutator has none.

**Fix.** A mutator remembers its last 100 guesses. After a restart it has none, which stays open: they would have to be stored with it.

**Tests.** `rwa5.known.ts`, which is expected to fail.

**Cost.** None.
