# TB5. A double click went through the demo's dialog

**Found by.** An independent tester of the demo.

**How it showed.** A double click on "Create issue" opened the card behind the dialog.

**Cause.** The first click closed the dialog.

**Fix.** The page then ignores the clicks that the browser counts as part of the same double click.

**Tests.** "a double click that creates an issue does not open the card behind the dialog", in examples/tallyboard/app/test/app.test.ts.

**Cost.** None.
