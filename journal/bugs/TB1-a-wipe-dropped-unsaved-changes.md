# TB1. The demo's wipe dropped an unsaved change without asking

**Found by.** An independent tester of the demo.

**How it showed.** Offline, a user commented and then chose "Wipe this device's copy". The comment was lost.

**Cause.** The menu called `logout` at once, which also wipes pending writes.

**Fix.** It asks first if any write is pending.

**Tests.** "a wipe asks before it drops an unsaved change", in examples/tallyboard/app/test/app.test.ts.

**Cost.** None.
