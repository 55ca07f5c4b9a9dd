# SPA3. A row that a mutator had only guessed was another user's

**Found by.** An independent tester of the repairs to conditions.

**How it showed.** Offline, Ann called a mutator that makes a row if it is missing, and was shown an empty one at version 1. Bob had inserted it with a report, also at version 1. Her mutator did nothing, and her next edit replaced his report.

**Cause.** [SPA2](SPA2-a-guessed-count-was-another-users.md)'s fix compared a guess with the row before it, and so passed over a guess that had none.

**Fix.** All integers of a row that a mutator's guess inserts count as guessed, in both clients. A plain insert needs no such rule: it is rejected if the row exists.

**Tests.** `TestAnEditOfARowThatAMutatorHasGuessedReplacesNoOtherUsersRow`, and one in `conditions.test.ts`. The shared cases have no mutators.

**Cost.** As for SPA2, whose two gaps also hold here: the edit is rejected if the backend gave a column that it sets another value than the guess.
