# TB2. "Mark all as read" in the demo left some unread

**Found by.** An independent tester of the demo.

**How it showed.** Of 131 unread notifications, 31 stayed unread.

**Cause.** The button updated the rows of a query with a limit of 100.

**Fix.** A mutator marks all of the user's notifications up to the newest one that the device has.

**Tests.** "marking all as read covers those that the device does not hold", in examples/tallyboard/app/test/app.test.ts.

**Cost.** The button now needs the demo's backend.
