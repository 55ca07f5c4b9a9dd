# MRK1. A kill loses a mark that was not yet stored

This bug is open.

**Found by.** The author of [marks](../3600-when-a-version-vouches-for-nothing.md), by reading.

**How it shows.** A form has a copy with a version that a pending mutator guessed. Another user's edit arrives with that version, and the app is killed just after it has stored that. After the next start, the form replaces the edit.

**Cause.** TypeScript learns that the guess has changed only when it replays the mutator, which is after the patch is stored. The mark follows in a transaction of its own. So does that of a saved write which was made on a later row.

**What would fix it.** Store a guess's marks when it is first shown, and drop them when it is saved.

**Tests.** `mrk1.known.ts`, which is expected to fail.
