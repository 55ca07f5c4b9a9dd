# HS6. An offline queue that used temporary ids took minutes to save

**Found by.** An independent tester of histories.

**How it showed.** Offline, a user added 1,500 rows with serial ids and edited each once. Under 900 of the 3,000 writes were saved 35 s after the device came back.

**Cause.** Each edit waits for the patch that brings its row's id. The session gathers patches while the node has writes to work on, but it asked that before it sent the writes that the patch had freed.
So each patch was stored by itself, and all pending writes were replayed after each. That was 11 s of a profile of 15 s. Each patch also went through the whole queue to see which old ids were still needed.

**Fix** (packages/client/src/sync). The session sends first, and then decides whether to gather. Old ids are forgotten once for each commit to storage.

| the tester's case, on three cores of a busy machine | all saved after | the client's processor time |
|---|---|---|
| sending first, under the profiler | 24.3 s | 12.3 s |
| both changes | 18.6 s | 5.5 s |

**Tests.** The last test of packages/client/test/temporary.test.ts.

**Cost.** While such a queue is long, outcomes and rows are shown up to half a second late, as for any other long queue. Each id still costs a round trip.

## The Go client

**Cause.** After each patch it replayed its whole queue, put the new id into all of it, and saved its whole state.

**Fix** (client/core/gather.go). With over 64 writes pending, it saves the next 256 as sent ahead of time. It then sends each as its id comes, and saves and shows the patches together. It acknowledges only saved outcomes, so the ledger still has the others after a crash.
A marked write whose row was rejected is sent as an operation that fails, since a barrier would look like the saved write after a crash.

| rows, each with one edit; storage in memory, on two cores | before | after |
|---|--:|--:|
| 500 | 7.1 s, 1,154 saves | 3.4 s, 86 saves |
| 1,500 | 47.7 s, 3,372 saves | 11.4 s, 132 saves |

"Before" is the same build with `Observer.Stepwise`, which gathers nothing. With the client closed and restored every 90 ms, every outcome and row was right.

**Tests.** client/core/gather_test.go.

**Cost.** As in TypeScript, outcomes and rows are up to half a second late while such a queue drains. If the program ends meanwhile and its ledger then expires, up to 256 writes end as unknown, though some were never sent.
