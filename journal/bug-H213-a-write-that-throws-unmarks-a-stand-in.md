# H213. A write that throws leaves a stand-in unmarked (open)

**How it shows.** While a row's insert is pending, a `client.write` updates a column that shows a stand-in, and then throws. If the app reads the row again and saves all of it, the stand-in replaces Postgres's default.
By reading, the same holds for a mutator whose guess throws. The last release saved every stand-in.

**Found by.** A tester of the fixes.

**Cause.** `standInsOf` in `packages/client/src/replica/standins.ts` takes the column off the shown row's list at once, since the next operation may come before this one is shown. Nothing puts it back if the write is never made.

**What could work.** Nothing was built. The lists must be restored wherever a write can fail before it is queued: in `collect`, in `submit` and in a mutator's guess. That takes a log of these changes for each write.

**Test.** `packages/client/test/h213.known.ts`.
