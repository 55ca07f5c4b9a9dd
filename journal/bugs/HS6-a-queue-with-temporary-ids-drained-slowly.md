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

**What is left.** The Go client replays its whole queue after each patch, and with storage it saves its whole state. With 3,000 pending writes those took 17 ms and 13 ms, so such a queue still takes quadratic time there.
It marks a write as sent in that state before it sends it, so it cannot gather patches as the TypeScript client does. `TestAQueueThatWaitsForIDsIsNotReplayedOnceForEach` shows it, and is expected to fail.
