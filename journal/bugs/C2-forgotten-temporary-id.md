# C2. A temporary id with no row was saved as a number

**Found by.** The review of b9051ec.

**How it showed.** A write was saved with a temporary id in it, if that came from an insert that was refused on the spot, or from a mutator whose
backend made no such row.

**Cause.** The client forgot such ids at once, and sent a number that it did not know unchanged.

**Fix.** A page remembers the ids that it has given out. A new write notes in `uses` whose ids it has, and is rejected as `missing_id` unless all of
those are known when it is sent. A saved mutator whose guess took an id is remembered like a rejected one. The Go client remembers the ids of a
`Write` that returned an error, until the same operation is written again.

**Test.** packages/client/test/temporary.test.ts, and `TestTheIDOfARefusedInsertIsMissingUntilTheInsertIsTriedAgain`.

**Cost.** A stored write has a further field. A page keeps up to 200,000 numbers.

**Found later.** The Go client sent an id unchanged once 10,000 later ones had pushed it out. It now saves the spans in which forgotten ids lie, about one for
each run of the app. It also forgot the ids of a stored insert that it could no longer send. See `TestAForgottenIDIsMissingAlsoAfterARestart` and
`TestTheIDOfAStoredInsertThatCannotBeSentIsMissing`.

**What lost, and what remains.** In TypeScript, an id that the app keeps across a reload was still taken for an ordinary number if the device did not remember it. That was [C41](C41-a-forgotten-id-after-a-reload.md).
