# C100. After a restore, a write that had lost its id was still shown

**How it showed.** A device had two pending deletes that named notes by their temporary ids. It was told `ledger_behind`, after which [those ids stand for no row](O6-temporary-id-after-a-restore.md), so both deletes were bound to be rejected.
The TypeScript client went on hiding the notes until the next patch that changed a row, or a reload. A device that went offline just then hid them for as long as it stayed so.

**Found by.** The black-box check, as `one-version`, with `--reloads --seconds 95 --overlap 3 --balancer least --seed 290110`.

**Cause.** The screen replayed its pending writes when rows, claims or outcomes changed, but not when the real ids did. The Go client did replay them.
The check had been taught to allow that until the version moved. It took the version from the last state that the device had recorded, and here a patch that changed no answer had come in between. So it caught by accident what it had meant to excuse.

**Fix.** The screen replays its pending writes whenever the group's id changes, which it does with each such error. The check no longer allows the guess to stay at all.

**Test.** "a write that has lost its id to a restore is no longer shown" in packages/client/test/temporary.test.ts.

**Cost.** One more replay when a client gets or gives up its id.
