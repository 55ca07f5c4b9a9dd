# H184. A chosen value is taken for a stand-in (narrowed)

**How it showed.** After the first fix of [H107](H107-stand-ins-were-saved.md), in three ways:

1. A pending row was copied to another table, where the column had no default, and the write was rejected for lacking a value.
2. The app set a column to its stand-in's value with the key alone, and then copied the row. The copy got Postgres's default.
3. `update("doc", { ...pendingRow, due: null })` kept Postgres's default, because the stand-in was NULL too.

**Found by.** A tester of that fix.

**Cause.** A mark counted in any table that had a column of its name, and a given value ended it only if that differed from the stand-in.

**Fix.** A mark counts only in its own table, and any given value ends a stand-in. That mends the first two.

**Test.** packages/server/test/stand-ins.test.ts.

**Cost.** A copy to another table saves the stand-ins, as in the last release.

**What is left** (packages/client/test/h184.known.ts) is the third. `{ ...row, due: null }` and `{ ...row }` are equal objects, so no rule can tell them apart.
One of the two must go wrong, and Postgres's default does less harm than a token of zeros. It lasts only while the insert is pending and the column shows that very value.

**A further attempt, which failed.** The two objects differ if a stand-in is not enumerable. That passed the test, but [broke every app that reads such a column from a copy of the row](H120-stand-ins-without-their-marks.md).
