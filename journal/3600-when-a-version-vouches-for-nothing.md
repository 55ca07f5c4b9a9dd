# When a version vouches for nothing

A condition on `version` stands for the whole row: whoever has seen version 3 has seen all that led to it. A device breaks that when it lays a pending write on a row that the write was not made on.
Two such cases still replaced another user's edit, after [3320](3320-what-lay-beneath-a-condition.md).

## The write is ahead of the row

The device has version 1. A tick is made on a server's snapshot at version 2, and sets 3. The device shows version 3 with the report of version 1 ([RWA4](bugs/RWA4-a-condition-on-a-later-row-vouched.md)).
Postgres then has version 3 too, by a write that the next edit names. Only the device knows that the tick expected 2 and was laid on 1.

| option | why, or why not |
|---|---|
| Fail every later condition on that row. | A status that goes from "begun" to "done" to "closed" looks the same, and hides nothing. So does a second edit of the column that the first has set. |
| Compare all of the row's columns. | An `updated_at` would then reject those edits. |
| Have Postgres note what the tick found. | An inert table has no trails, and all conditional writes would pay for them. |
| **Also compare the columns that the later write sets.** | It is rejected just if it would replace a value that the app was not shown. |

A copy's own value is compared, unless it is the one that the write gives, as in a draft. The stale row's then stands in.

A mutator that only guesses `version + 1` is much the same, and gets the same answer, with [two gaps](bugs/SPA2-a-guessed-count-was-another-users.md). Only integers count there, or every status that a mutator sets would make later edits stricter than the app asked.

## The write has failed, and the copy outlasts it

A form has a copy with version 2. That came from a write which was then rejected, or it arrived beneath that write ([RWA5](bugs/RWA5-a-copy-of-a-mutators-guess.md)). TypeScript knew what each write had shown, until a restart. The Go core never knew.

Both now store *marks* for each row of a failed write: hashes of the values that it gave, of those that came beneath it, and of the columns that it hid. A copy waits for that write if it has such a value in a compared column, and its own write would replace a column whose present value the copy lacks. For a value that came beneath, that must be a hidden column.
So a whole copy of today's row always passes. A mark goes when its write is saved or retried `anyway`, and when a write of the device takes the row away from that value: a version does not come back.

We first dropped a mark when the device itself saved the same value. That is wrong: a tick that is made again on the newer row reaches the same version as the rejected one, whose copy still has the old report.

| option | why not |
|---|---|
| Store the rows that were shown. | A discard must delete a write's contents, and a row that the user may no longer read must leave the device. |
| Store them with the kept write. | Many apps discard a write as soon as they have reported it. |
| After a restart, suspect every copy that differs from the row. | That rejects every draft, on rows that never had a conflict. |

The marks are one more record, which earlier releases pass over, so no format has a new number. They are stored in the same transaction as the rejection.

## What it costs

A form that has only `{id, version}` cannot say whether it was opened before a conflict or after it. Both are rejected, as they were in TypeScript within one launch. A restart no longer ends that. A retry `anyway` does, and so does a version that no failed write has shown.

Two marks are stored only just after the commit that causes them, in TypeScript: a pending mutator's former guess, and the version of a saved write that was ahead. A kill in that instant loses them ([MRK1](bugs/MRK1-a-kill-loses-a-mark.md)).
