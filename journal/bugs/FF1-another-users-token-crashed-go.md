# FF1. Another user's token crashed a Go program

**Found by.** An independent tester of the fixes to devices.

**How it showed.** A program that started with a new user's token on the last user's state panicked at its first patch.

**Cause.** RP9's fix added a map, which forgetting the last user's writes left nil.

**Fix.** That map belongs to the process, and is kept.

**Test.** `TestAnotherUsersTokenTakesTheSavedRowsAndGroupAway` now goes on to the first patch.

**Cost.** None.
