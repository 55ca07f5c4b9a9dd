# RVD5. A temporary id in a guess that the last release stored is saved as a number

**Found by.** An independent tester of the fixes to writes.

**How it showed.** An app was updated while a mutator was pending. A note on the row that its guess showed was saved with the temporary id.

**Cause.** That release did not store which ids it had drawn.

**Fix.** When the store is opened, the key of such a guess's insert counts as temporary if a backend cannot know it: it is in no argument, claim or synced row.

**What failed.** To take every 16-digit key of a stored guess for temporary would be a guess. If such a key were real, as a user's id can be, every later write that has it would be rejected.

**Tests.** `TestAnIDThatAnEarlierReleaseDrewForAGuessIsNeverSent`.

**Cost.** One pass over the replica, at a start that finds such a key.
