# NAT23. Live pages in Dart and Kotlin could miss a row

**Found by.** A trial of the native core, and again an independent tester of it.

**How it showed.** Two pages of three rows were watched. After an insert into the first, they showed 5, 10, 20, 40, 50 and 60.

**Cause.** Each page kept its limit, so a row that was pushed out of one did not enter the next.

**Fix.** One watch owns its pages, as in TypeScript. `loadMore` fixes the last page between two cursors and opens the next. The app keeps the list as it was until a node has answered both.

**What failed.** The core took a query that began after a page's row for that page's successor, and showed the page as far as that cursor, with no limit. Two independent testers broke that within minutes:

- Another screen's query for "what comes next" cut the list short, which still said that it was complete.
- Opening the second page made the first partial, and empty if it was ordered by a total. Offline it stayed so.
- A Kotlin app that derives the second page from the first's results looped without end.
- Pages that were watched anew, as after a return from the background, had the gap again.

Those were worse than the gap, so we undid it. The link between pages was a guess.

**Tests.** `TestAListThatHasGrownMissesNoRowThatAChangeHasMoved`, and the tests of both packages. `TestAQueryThatBeginsInsideAPageLeavesThatPageAlone` guards against the failed fix.

**Cost.** An app must change to `loadMore`. Two watches stay two queries, each with its limit.
