# Rules become gates, or disappear

**Problem.** Every read rule names the user, so a query joined with its rules is different for everyone. A board that a
thousand members watch would be a thousand views, each checking membership for each of its 50 issues and again for each label.

**What is done**, in `query/scope.go` and `secure.go`, with nothing known about any schema:

- A join to a column that the query pins becomes a constant. A rule's subquery with no join left is a *gate*: a tiny view
  of its own, whose truth picks the shared view. "Public, or I am a member" thus gives two views for all users.
- What is known of a parent row is carried through the join to its child, and a child's rule that repeats it is dropped.
- A rule that asks for a row which is the parent itself ("the label's issue is readable"), or the row itself ("my own
  membership"), is dropped too.

When a gate flips, the group is held at its version until its new view is open, so no state shows a revoked row.

**Left personal:** a rule that really differs by row. Such a view is still routed by its equality terms.
(101 made those cheaper.)

The counting test has 1,000 members on one board: 1 view, 1,000 gates, and 1 view updated by a commit.
