# NAT23. Live pages in Dart and Kotlin could miss a row

**Found by.** A trial of the native core, and again an independent tester of it.

**How it showed.** Two pages of three rows were watched. After an insert into the first, they showed 5, 10, 20, 40, 50 and 60.

**Cause.** Each page kept its limit, so a row that was pushed out of one did not enter the next.

**Fix.** While the next page is open, the core shows a page as far as that one's cursor, with no limit, as TypeScript does. Each row of a page carries its cursor, which names the page that it came from. Dart and Kotlin keep that apart from the row's values ([3181](../3181-where-a-page-ends.md)).

**Tests.** `TestLivePagesNeitherMissNorRepeatARow`.

**Cost.** Such a page has two queries open, and is partial for a round trip when the next one opens. A row that was stored, or is of another query, has no cursor. It is refused as `after` if the order reads a relation that it shows empty.
