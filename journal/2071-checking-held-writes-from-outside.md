# 2071. Checking held writes from outside

## Problem

The black-box check allowed a write that met a restore to end as `missing_id` or `unknown`, by rules that mirrored the client's guesses. With held writes there is an exact promise in each direction,
and a check that merely allowed `held` would pass a node that holds everything.

## Decision

The check never calls `levada.has`, which is what it is checking. It uses its own history of commits and its own clock.

- **Must be held:** every commit that the device's version can name is lost, and the write was then applied or rejected.
- **May be held:** the device was sent its rows after the last commit that the restore kept. A fence commits before its delivery, and a restore keeps a prefix of the log, so Postgres can vouch for anything that was delivered before that commit.

Between the two lies only the time from one commit to the next, which is about 20 ms under the check's load.

The bank's restores of files tell Levada nothing, and no longer move a sequence. So lost ids are given again, and each update or delete is compared with the note that its device meant. `fresh-ids` is now judged only where `levada resume` skips ids.

The bank does not retry, since its model of pending writes rests on their order. The scenes that restore dumps do. They retry blindly unless the client says `maybeSaved`, so a wrong flag shows as a write that is applied twice.

Under the bank's load, three rollbacks held 695 of 2,318 writes and broke no verdict. A crash, an awaited failover, a lost slot and a killed tailer held none of 2,494.

Three planted bugs show that the verdicts bite: a write that is sent with no basis, one with a basis that Postgres never had, and a held write that is dropped.
