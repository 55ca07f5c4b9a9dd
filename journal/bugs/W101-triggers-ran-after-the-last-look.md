# W101. Some deferred triggers ran after a write's last judgement

**How it showed.** A deferred trigger inserted a child before its parent, under a deferred foreign key. A ban that committed while a post's deferred triggers ran did not stop the post.

**Found by.** The attack on the fix of [W40](W40-a-ban-stops-no-write-under-way.md).

**Cause.** A write runs its deferred triggers early, by `SET CONSTRAINTS ALL IMMEDIATE`, so that it can judge its rules after them. That also checks each statement inside a trigger at once, which this trigger fails.
The triggers were then left to the commit, and so came after the judgement.

**Fix** (internal/write/ending.go). A write whose early run of the triggers fails runs again, and leaves its last judgement to the commit as well. It inserts a row into `levada.finishing`, whose deferred trigger runs the judgement.
The app's triggers can queue more triggers behind that one. Only a command that writes can do so, and each such command takes a command id. So our trigger queues itself again until no id has been taken since it last did, and it is then the last.

**Test.** `TestABanStopsAWriteWhoseDeferredTriggersAreLeftToTheCommit`. Its ban comes during a trigger that four others have queued in turn.

**Cost.** Such a write runs twice as a whole, where only its deferred triggers did. So does one that really breaks a deferred constraint. The judgement is planned each time, since a trigger cannot run the node's prepared statements, which is why other writes keep the early run.

A ban that those triggers themselves lift still does not stop the write. That is [W100](W100-a-trigger-lifted-the-ban.md).

**What was rejected.** Making only the app's constraint triggers immediate would spare foreign keys. It still fails when the constraint that is broken for a moment is a trigger too, such as one that checks a balance.
