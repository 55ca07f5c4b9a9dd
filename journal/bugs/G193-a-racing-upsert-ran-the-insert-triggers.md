# G193. The second of two racing upserts ran the triggers for inserts, although it updated

**How it showed.** Two devices of a user upserted the same new row at once, under a membership rule. A `BEFORE INSERT` trigger counted 105 times for 60 rows, and one that refused duplicates rejected 46 of 60 valid writes.

**Found by.** A tester of [the fix of G120](G120-a-sequence-told-of-an-upserts-hidden-row.md), which caused it. No release had it.

**Cause.** The change passed over any row that the check had not seen, and not only a hidden one. The second check takes its snapshot and then waits for the membership that the first write has locked, so it nearly always misses the row.

**Fix.** The change passes over a row only if [the check has noted it as hidden](G192-a-trigger-let-an-upsert-take-a-hidden-row.md). One that has come since is found, judged and updated, as before.

**Test.** `TestAnUpsertRunsNoInsertTriggerIfItsRowComesDuringItsCheck` fails without the fix.

**Cost.** None. A row that is committed during the change itself is still met as a conflict, after those triggers, as by any `INSERT ... ON CONFLICT`.
