# H602. A mutator's hints go through every pending write (open)

**How it shows.** With 5,000 writes pending, 5,000 more calls of a mutator with whole rows held the app for 3 s. Before there were hints, they took 0.1 s.

**Found by.** A tester of the fix of [H434](H434-a-pending-edit-counted-as-unchanged.md), which caused it. That fix stays, since without it a write was reported saved without its edit.

**Cause.** Each call compares its rows with the confirmed ones, and finds those by indexing the pending guesses anew (`confirmedIn`).

**Tried.** A search in place of the index took 0.5 s. But one call with many rows would then pay for each pair of a row and a guess.

**Test.** packages/client/test/h602.known.ts, which is expected to fail.
