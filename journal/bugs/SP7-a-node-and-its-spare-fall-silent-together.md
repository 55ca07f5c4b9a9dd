# SP7. An idle client's node and spare fall silent together (open)

**Found by.** An independent check of the promises.

**How it showed.** In a test of the client's link, it left them after 14.4 s.

**Cause.** A socket that rests needs a frame only every 9 s, and the node that would raise the alarm is gone too.

**Why it stays.** Only a frame every 3 s would show it sooner, and without rests a node sent 24 times the heartbeats ([3362](../3362-one-sign-of-being-short-of-time.md)).

**Test.** `TestAnIdleClientLeavesANodeThatFallsSilentTogetherWithItsSpares`, which is expected to fail.
