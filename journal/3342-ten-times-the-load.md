# 3342. Ten times the load, on each retry and queue

After [3340](3340-a-login-outlives-its-caller.md) we looked for the same mistake elsewhere on the server's side: work that is given up after it has been paid for, and then asked for again.
Each part got far more than its usual load, which was then taken away. These are single runs on four cores of a shared machine.

| part | load | meanwhile | normal after |
|---|---|---|--:|
| the log | 22,600 rows a second in place of 3,000, for 10 s, to 11 nodes | | 0.1 s |
| a copy from a peer | ten empty nodes at once, with 150,000 rows | one copy from Postgres, and no transfer cut short | 2 s from their start |
| the records | their table locked for 32 s, with 110 new clients on 11 nodes | 22 failures; commits took 21 ms | 0.1 s |
| the backend, with a pool of 10 | 100 users who send mutators of 100 ms without a pause | another user's took 1 s | 1 s |
| | one user with mutators of 3 s | 21 ms | 2 s |
| | 20 such users | 5.9 s | 5.2 s |
| | 100 users on one locked row, before | until the lock was freed, 8.5 s later | 0.5 s |
| | the same, after | 5.4 s | 3.4 s, beside other work |
| tokens' keys | Not run. A node makes one fetch at a time, 5 s apart, which outlives the tokens that wait for it. `TestACrowdOutlastsAKeyServiceThatWasDownAtTheStartAndCostsItLittle` counts that. | | |

## What we changed

| mistake | found by | change |
|---|---|---|
| Mutators that waited 2 s for one row filled the backend's pool again at each retry. | the run above | They wait 250 ms while the pool's line is as long as the pool is large. |
| A request that waited 3 s in a backend's line was sent again, which doubled the line. | reading | Not while the backend answers earlier requests, and no later one. |
| A question to Postgres had 5 s, and so had a write of records. One that needed more was cut off for ever, for two logins each time. | reading | The limit doubles when it is used up, to eight times as much. |
| Groups of plain mutators halved whenever they took 250 ms. | reading | Not if they have waited for over twice as long as they took. This has no test. |

## What remains

A node cannot know beforehand that a mutator will wait, and does not know the size of the backend's pool. So as many slow mutators as the pool has connections still delay other users, by about one or two of their runs.
