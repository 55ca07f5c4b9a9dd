# T10. A client that a migration held could miss a new row for good

**Found by.** A run of the project's own tests.

**How it showed.** `TestRandomLags` failed at seed 21475336956, beyond the seeds that CI runs: a patch did not lead to the union of its group's views. In the shipped build, a list of 600 rows lacked a row that had been inserted.
It stayed complete and lacked the row also after the migration. The digest agreed with the client's rows, so nothing noticed.

**Cause.** It came with the fix for [K12](K12-held-group-missed-earlier-commits.md). The patch that brings a held group the news from before a migration can also end a query. It listed the sets that have news first, and those that end afterwards.
`group.Sets` finds a set's former rows by a binary search in that list, so it needs the list sorted by place. Where the search missed, the new set was taken for the former one, and its new row for one that the client had.
That takes a set of over 512 rows, or a chance match in the replica's directory, since no other set is searched for a row that it did not have.

**Fix.** `slots.lend`, through which every patch gets its sets, sorts the list.

**Tests.** `TestAPausedGroupGetsANewRowInThePatchThatEndsAnotherQuery`, and the shrunk case `a-query-ends-beside-the-news-from-before-a-migration`.

**Cost.** One pass over the sets that a patch replaces.
