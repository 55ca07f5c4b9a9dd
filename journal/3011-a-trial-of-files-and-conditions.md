# 3011. A trial of files and conditions

Attachments (3000) and conditions (2990) were tried from the manual, in Chromium, against real nodes. Each outcome was compared with Postgres.

## A lost update under a version column

Two devices each added 1 to a counter 150 times, with `ifUnchanged: ["version"]`, which a trigger raises. 157 writes were saved, and the counter was 150. With the condition on the counter itself, 150 were saved.

A device shows its pending writes on top of the latest rows. When another user's change arrives, the pending write hides the new counter, but not the new version. The next edit took its values from the doomed write and its condition from the other user's, and passed.
Online that window is a round trip. Behind an upload it is minutes.

| option | |
|---|---|
| Do not show a write whose condition is visibly false | The device cannot tell. A trigger's work on its own earlier write looks the same. |
| Name the earlier write in the later one's condition | It needs a new field, which an older node would ignore. |
| **Expect what the pending write expects,** in a column that it does not set | If that write is saved, Postgres already remembers that this client may still show the old value. If it is rejected, so is the next. |

The TypeScript and Go clients now do that, and the same run saved 150. The price is that a device which lost stays rejected until it pauses for a round trip: in that run one device saved all 150.

That does not cover a version which the app raises itself. Two devices both make it 2, and the loser's second edit expects 2, which Postgres has. For a `status` the same outcome is wanted, and the client cannot tell the two apart. So the manual says to use a trigger.

## A refused file that nobody sees

A user picks a cover, the server refuses it, and she picks another. The second write waited behind the first, and the first for a person, who now saw only the second file. Both waited for ever. So did a delete behind a mutator's photo.

| option | |
|---|---|
| Send the first write without its file | If the second is then rejected, a row names a file that does not exist. |
| Put the new key into the first write | The new value would be saved without the second write's condition. |
| Cancel the first write | Its other columns, such as a report, would be lost. |
| **Reject it, and keep it** | It enters the queue marked `refused`, and a stand-in uses up its id. |

If the first write was the row's insert, its edit is rejected and kept too. To replace such a file, delete the row and insert another.

## Smaller faults, all fixed

- `ifUnchanged: true`, an object or a `Set` ran the write with no condition. So did `ifUnchanged` inside a mutator. All now throw.
- Cancelling a file dropped a write that had the key only in its condition, with its text.
- A conditional delete of a waiting row did not call off its upload.
- The delete of a job passed its waiting photo, which a foreign key then rejected. It now follows, if the schema has that relation.
- An `xml` value with a declaration always counted as changed. Its cast to text keeps the declaration, and its output does not.
- The manual did not say that a photo is safe only once `queued` resolves. The demo now warns before it is left during a copy.

## What held

| trial | result |
|---|---|
| Three runs of a minute, with two tabs and three nodes: 37 reloads, 29 closed tabs, 10 kills of the browser, 7 of a node, and 15% of uploads failing | All 756 queued writes were saved once, with the right bytes and ids. No part was left on the device. |
| 450 photos offline among 1,350 other writes, a reload, and 30% of uploads failing | All saved once and none held, in 94 s on an overloaded machine |
| 70 mutators with two files each, and edits by their temporary ids, through two reloads | All saved once |
| A new generation under 70 photos and their conditional edits | All held with their files; the retries uploaded again and ran once |
| A full quota; a logout at six moments of a copy or an upload; empty files, odd names, a file deleted before its copy | As documented |
| A tab of the last release beside a new one | Its queue was sent once. It then reports `old_storage` and refuses writes, so it never sends a condition or a waiting write. |
| Conditions on 120 or so values of about 65 types: unchanged, in a chain, and stale | Only `xml` was wrong. `json` that `jsonb` cannot hold is rejected as `bad_write` when stale, and one with a huge exponent always. |
| Chains of 1,200 edits under a trigger, in batches, and after an insert | Saved |
| The demo, after 20 minutes | The visitor's issue and roles were untouched. |

Two results are on the safe side, and stay. A condition fails on a value that a trigger changed in the row's own pending insert. And an unconditional edit that passes a waiting write can raise the version which that write expects.
