# NC6. A declared `through` refused a cursor with NULL

**Found by.** An independent tester of a new user's app.

**How it showed.** A query that ended at a row with no due date was `undeclared`.

**Cause.** A cursor was compared as the condition that it stands for, which has another shape for NULL than for a param.

**Fix.** Two queries that both have cursors are first compared by those cursors' values.

**Tests.** The case "a param of through takes NULL" in internal/query/declare/declare_test.go.

**Cost.** None to speak of.
