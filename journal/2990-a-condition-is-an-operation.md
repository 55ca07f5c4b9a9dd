# 2990. A condition is an operation

## The problem

In a field-service app, a technician's offline write moved an invoiced job back to `in_progress`. The last write wins, and only a mutator or a rule could stop that.
A write needed a way to say what its device had seen. The hard requirement was that nothing older may run it without that condition: not a node during an upgrade, a tab that has not reloaded, or a Go program that opens a newer one's file.

## The form

| option | |
|---|---|
| A field on the update, `"if": {…}` | Nodes and the Go client's storage ignore fields that they do not know. Both would run the bare update. |
| The same, sent only to a node that announces it | An older tab sends the stored queue, and knows nothing of announcements. |
| A column name that cannot exist, inside `row` | Every build keeps it, and an older node rejects it. But it hides a second row inside the first, from all that translates names, types and temporary ids. |
| **A fifth verb, `expect`** | An older node rejects an operation that has none of its four verbs. An older Go client drops the verb, which leaves just such an operation. An older tab sends stored JSON as it is. |

With a verb, the seen values are an ordinary `row`. So the app's names, retyped columns and temporary ids needed no new code.
Conditions come last in the list, so that `ops[0]` of a kept write is still the update. They run first, so that two operations on one row in one write do not fail each other.

The test is a `SELECT … FOR NO KEY UPDATE`, which compares only columns that the user may read. A read rule with a subquery needs the lock in a statement of its own.
Otherwise Postgres would judge the row's new version by the rule's old snapshot, and a user who had just been removed could test one guess.

We reused the comparison for columns that may not be changed. The test of each type found one hole in that: it takes SQL's NULL in an array of JSON for JSON's.

## The device's own writes

The values come from the replica with pending writes on top, so a chain of offline edits holds together. Two cases broke that.

- **A mutator's guess is asynchronous.** A write made in the same turn did not see it. Such a write reads its condition again when it is first laid on the replica, unless a patch has come between.
- **A trigger changes the column,** as for `updated_at`. The device cannot know the new value, so its second offline edit failed on its first.

For the second we considered:

| option | why not |
|---|---|
| Wait for the first write's patch, and read again | A patch may carry later commits of others, which the user never saw. |
| Pass if the row's last writer was this client | A retry of an old rejected write would pass, and reopen the job. |
| Remember "A became B", valid while the value is B | Months later, others go from A to B again, and a stale write passes. |
| The same, valid for writes whose basis is before that commit | A transaction does not know its commit's position. |

Postgres now keeps, for each client and cell, the hashes of the values that the device may still show, with the row's `xmin`. Any other writer of the row ends that. It is written only when a trigger has made a difference, and never for an inert table or the HTTP API, whose callers share clients.

It does not cover an earlier write that lacked the condition, since nothing then says that no other writer came before it. To record that for every update would tax all apps. Such a write is rejected and kept, which is the safe side.
