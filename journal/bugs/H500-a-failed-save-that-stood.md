# H500. The Go client's `Write` failed, and the next start applied the write

**How it showed.** The disk failed at the `fsync` of the state's folder. `Write` returned an error like any other, but the next start sent the write, so an app that made it again had it twice. The last release did the same.

**Found by.** A tester of the fix of [H401](H401-a-commit-that-threw-and-stood.md).

**Cause.** `File.Save` renames the new state into place and then syncs the folder. If that fails, the new state stands. Any other `Storage` can fail late in the same way.

**Fix.** If the save that holds a new write fails, the error wraps `ErrUnknown` as well as its cause. The writes that follow are refused as before, since the client has ended.

**Test.** `TestAWriteWhoseSaveFailedIsUnknown`.

**Cost.** The error is `ErrUnknown` also when the save failed early and stored nothing, since a `Storage` does not say which it was.
