# 1610. Changed tests, judged again

An independent reader, who wrote none of them, judged the changes to these tests between `52e182b0` and `f057d1b2`.

| change | verdict | what we did |
|---|---|---|
| The random test follows the stream while it waits for a copy ([CI5](bugs/CI5-a-test-waited-for-a-copy-with-no-tailer-running.md)) | **Looser.** A tailer that gives up its slot also asks for another stream, and the next copy would hide the gap. | The slot and the epoch must stay. Seed 3 then passed 20 of 20 runs, and CI's six seeds 3 of 3. |
| The guests in Node have their own process ([SK1](bugs/SK1-the-labs-tabs-waited-for-its-other-guests.md)) | As strict. The orders, draws, freezes and checks are the same, and the second process's problems or death fail the run. | |
| The scenes `dumps` and `lacking` leave the history's tables as they are ([CK3](bugs/CK3-a-dump-without-an-unsynced-table-drops-writes.md)) | **Looser.** Every client then expires, whatever else Levada notices. Only one kind of restore still kept clients' ids, where three had. | Each kind that had changed now also runs with no unsynced table missing. A restore allows only its own error, and no longer those of earlier ones. |
| `check.mjs` excuses `missing_id` only if the device still had lost rows | Stricter. | |
| `stage.mjs` excuses a refusal only for a table that was dropped | Stricter. | |
| The checker lets a client drop no label of the app's | Stricter. But a client could still relabel a string as JSON, which is what the label is there to prevent. | That now fails too. |
| A crash amid a migration no longer excuses a new epoch, in `amid.go` or in the random test | Stricter. | |

One gap is older than those changes, and stays. After a crash, the random test takes a new copy if the next stream cannot go on, so it would not notice that stream beginning a needless epoch. The lab's faults would.

## Tests without their fixes

| what we took out | result |
|---|---|
| [RE1](bugs/RE1-a-full-disk-cost-the-slot.md)'s probe of the disk | Its test failed. |
| [RE3](bugs/RE3-a-slow-node-kept-the-copy-lock.md)'s trade of locks | Its test failed. |
| [RE4](bugs/RE4-a-tailer-with-a-hanging-disk-kept-the-slot.md)'s limit in the spool | Its test hung until Go's timeout. It now gives up after a minute. |
| The two lines that bring RE4's limit to the spool | Its test does not reach them. Two new tests fail, one for each line. |
