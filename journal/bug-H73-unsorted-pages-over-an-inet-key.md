# H73. An unsorted list over a table with an `inet` key has no second page (open)

**How it shows.** `client.pages(q.host.limit(3))` gives its first page, in the order of the keys' text, and is refused after `loadMore`. With an `orderBy` of another column it works ([H72](bug-H72-pages-over-an-inet-key.md)).

**Found by.** A tester of the clients, by reading. The developer who fixed H72 reproduced it.

**Cause.** Here the key comes first in the order, so `through` ends the page with a plain `ip <= value`. A node cannot tell that from an app's own filter, which it must refuse: by their text, 10.0.0.10 comes before 10.0.0.7, and in Postgres it comes after.

**Why it is open.** A fix needs Postgres's order for each such type in every evaluator, or a field of its own for the end of a page in the protocol. Neither was tried.

**Test.** packages/client/test/h73.known.ts.
