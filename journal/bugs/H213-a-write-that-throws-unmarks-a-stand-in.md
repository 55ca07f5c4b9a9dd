# H213. A write that threw left a stand-in unmarked

**How it showed.** While a row's insert was pending, a `client.write` updated a column that showed a stand-in, and then threw. If the app read the row again and saved all of it, the stand-in replaced Postgres's default.
The same happened after a write that was refused as too large, and after one whose guess failed. The last release saved every stand-in.

**Found by.** A tester of the fixes.

**Cause.** An operation took the column off the shown row's list of stand-ins at once, since the next operation may come before this one is shown. Nothing put it back if the write was never shown.

**Fix** (packages/client/src/replica/standins.ts). A row's list never changes. A write notes for itself which stand-ins it leaves, and hands that note to the replica once the write is accepted.
The replica keeps such notes only until it is next shown. By then each guess that worked has made a new row, with its own list. So nothing has to be undone.

**Test.** "a pending row keeps its defaults when it is saved whole after a write that throws", and four more ways to fail, in packages/server/test/stand-ins.test.ts.

**Cost.** None.

**What is left.** A row that is saved while such a mutator is still running is an old copy of a changed cell, as in [H120](H120-stand-ins-without-their-marks.md).
So a save in the same tick as a mutator that sets the column and then throws still has the stand-in, which a tester found (H402). The last test of packages/client/test/h120.known.ts shows that.
