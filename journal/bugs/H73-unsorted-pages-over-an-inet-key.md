# H73. An unsorted list over a table with an `inet` key had no second page

**How it shows.** `client.pages(q.host.limit(3))` gives its first page, in the order of the keys' text, and is refused after `loadMore`. With an `orderBy` of another column it works ([H72](H72-pages-over-an-inet-key.md)).

**Found by.** A tester of the clients, by reading. The developer who fixed H72 reproduced it.

**Cause.** Here the key comes first in the order, so `through` ends the page with a plain `ip <= value`. A node cannot tell that from an app's own filter, which it must refuse: by their text, 10.0.0.10 comes before 10.0.0.7, and in Postgres it comes after.

**Fix.** For such a key, `through` writes the shape of the order (ip, ip): `ip <= x and (ip is not x or ip <= x)`. No app has a reason to write that. The node, the client and `tx.read` know it as the end of a page, as they know [the other shapes](H41-half-of-a-pages-end.md), and a paged declaration allows it.
A plain `ip <= x` is still refused. So is a cursor on a text key whose locale Levada cannot reproduce, for which the refusal names a setting.

**What lost.** A field of its own for the end of a page would change the protocol and every evaluator.

**Test.** "a list without an order has pages" in packages/server/test/unordered-key.test.ts.

**Cost.** None. An older node refuses the new shape, as it did the old one.
