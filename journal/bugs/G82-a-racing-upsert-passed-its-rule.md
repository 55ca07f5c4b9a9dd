# G82. An upsert that lost a race could break a rule that reads its own table

**How it showed.** The rule for updates forbade any row of the table to have a certain value. An upsert gave that value, met its row only as a conflict, and was saved.
That takes a firm run, which a write gets if its rule did not hold to the end of its first. In other runs, the check at the write's end catches it.

**Found by.** A tester of the fixes of G1 to G7, by reading.

**Cause.** A rule that reads its own table is tested once more with the change in place. A setting says which of an upsert's two rules that is, and the conflict's path did not set it. So the rule for inserts was tested there.

**Fix.** Both ways to a stored row go through `checkFound`, which sets it.

**Test.** `TestAnUpsertThatLosesARaceMustMeetItsRuleWithTheChangeInTheTable`, which begins with that run. Without the fix the write is saved.

**Cost.** None.
