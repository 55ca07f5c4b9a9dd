# N17. A dead machine's clients take over 30 s to be current (open)

**Found by.** The lab's [run of the target](../1292-the-target-once-more.md#a-machine-falls-silent).

**Cause.** The survivors were over 90% busy, and must make each client's handshake and open its views.

**What we tried.** We read an arrival's way for needless waits. We found one that a death meets: a node's [first read of a record](N53-a-first-read-of-a-record-had-to-connect.md) had to connect. It is mended, but it is 0.5 s at most.
After that, `lab/known/n17.sh` had 1,479 clients current in 4.1 s on one busy core, with 3% resent. We could not run the target again.

Since then, nothing in a crowd is paid for twice ([3361](../3361-a-door-before-the-handshake.md)), and a lagging log stops no load. What is left is the loads' own work, which only idle cores shorten ([3362](../3362-one-sign-of-being-short-of-time.md)).

**Test.** That script, which is expected to fail.
