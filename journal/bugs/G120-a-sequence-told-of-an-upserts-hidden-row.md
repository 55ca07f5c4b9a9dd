# G120. A sequence, or the time, told a stranger whether a hidden row has an upsert's key

**How it showed.** Users could write only the profile with their own address. A trigger stored `lower(email)`, and drew a revision from a sequence. An upsert of another's address was always `forbidden`.
But the user's own next revision had a gap of 0 if that address was registered, and of 3 if not. Without a sequence, the missing address was the slower in 89 of 100 pairs.

**Found by.** A tester of the fixes of write rules. [The fix of G5](G5-a-given-value-was-judged-before-its-trigger.md) caused it.
The same leak was older for a rule that reads a column which the upsert leaves out, and for one that holds as the row is given but not as its trigger leaves it.

**Cause.** The check refused a hidden row at once. Without that row, the defaults and triggers ran, and a stand-in was made. [G46](G46-an-upserts-wait-told-of-a-hidden-row.md) had made only the number of runs and the wait alike.

**Fix.** The check of an upsert takes a row that the user can neither change nor read for a missing one, as that of an update does. The upsert goes on to its `INSERT`, and meets the row as a conflict, where the rule for updates refuses it.
By then the same defaults and triggers have run. G46's way of imitating the other path is gone. A row that the user can read is still refused at once.

**Test.** `TestAnUpsertDoesTheSameWorkWhetherItsRowIsHiddenOrMissing` counts the numbers that are drawn under each of the three rules. All three differ without the fix.

**Cost.** An upsert of a hidden row runs the table's `BEFORE INSERT` triggers, and is told what it would be told of a missing row, such as that a column needs a value. One that could have inserted its row runs three times before it is `forbidden`.
The check of an upsert now has the read rule in it, which is tested only if the rule for updates fails.

**What is not alike.** One way ends at the conflict and the other just after the row is inserted, as with an insert that is left to its triggers. And a hidden row that another transaction has locked makes the upsert wait, as before.

**What this broke.** [G192](G192-a-trigger-let-an-upsert-take-a-hidden-row.md) and [G193](G193-a-racing-upsert-ran-the-insert-triggers.md), which are fixed.
