# TB3. The demo's board applied a filter that it did not show

**Found by.** An independent tester of the demo.

**How it showed.** After a list was filtered by the status Done, three full columns of the board said "No issues".

**Cause.** The filter stays in the address, and the board never showed its button.

**Fix.** The board shows that button whenever the filter is set.

**Tests.** "a board shows the filter of statuses that its list has set", in examples/tallyboard/app/test/app.test.ts.

**Cost.** None.
