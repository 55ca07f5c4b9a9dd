# RWA5. A copy of a rejected mutator's guess replaced another user's edit

**Found by.** An independent tester of conditions.

**How it showed.** A form copied a row that showed a mutator's `version + 1`. Bob saved that version, the mutator was rejected, and the form was saved over his report.

**Cause.** A write remembered only its first and its last guess, and a kept mutator has none.

**Fix.** A mutator remembers its last 100 guesses. The device stores hashes of the values that each failed write showed, and a copy with one of those waits for that write ([3600](../3600-when-a-version-vouches-for-nothing.md)). In TypeScript, a condition with `seen` that is made before storage has been read is stated again afterwards.

**Tests.** `conditions.test.ts`, four cases in `spec/conditions.txt`, `TestNoFormReplacesAnEditThatItsRowLacked`, and its twin in `condition-cases.test.ts`.

**Cost.** A form that gives only the key and the version, or its edited draft, is rejected on a version that a failed write showed, now also after a discard and a restart. It is kept, and can be saved `anyway`.
