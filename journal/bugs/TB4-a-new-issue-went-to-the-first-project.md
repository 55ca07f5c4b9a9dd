# TB4. A new issue in the demo went to the user's first project

**Found by.** An independent tester of the demo.

**How it showed.** On an issue of a user's second project, New issue made one in the first.

**Cause.** The dialog took its project from the address, and an issue's address names none.

**Fix.** It takes the project of the issue that is open.

**Tests.** "a new issue goes to the project of the issue that is open", in examples/tallyboard/app/test/app.test.ts.

**Cost.** None.
