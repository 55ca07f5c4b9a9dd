# The browser's replica: rows as strings, views with spare rows

The targets are for 50,000 rows: a reload in 300 ms, a top-50 in 5 ms, a patch in 1 ms. The Go client's way, running a query
again when a row may concern it (060), would scan thousands of rows for each patch, and gives no stable objects. The
alternatives below were reasoned about and not built; 093 has the numbers of what was.

**A row stays in the protocol's bytes**, in a string with one byte to a character. It goes into IndexedDB as it is, keys a
`Map`, and its text compares with `<` in UTF-8 order, which is trap 13 solved by the engine's own comparison. On loading, each
cell becomes a number or a string for which `===` and `<` agree with Postgres. The object that the app reads, with its
bigints and timestamps, is made only for rows that are shown.

**Hash indexes on single columns, built on first use.** Sorted indexes would make a second opening faster, but the first
would sort a whole project. Instead a window scans the narrowest bucket once, keeps what beats its edge, and holds as
many spare rows as its limit. Deleting the top of a top-50 again and again scans once in 51 times (a test counts it).
The cost is the first query that needs an index, which builds it: see 093.

**One list for each value of a join**, shared by the parents that have it. A change marks its list and those above it;
only marked lists are rebuilt, and an unchanged one keeps its array. For `exists`, a changed child leads through the
join's index to the parents, which are tested again. There are no counts of witnesses to get wrong.

**Pending writes are edits with an undo list**, as in Go. After a rebase, a row whose bytes came out the same gets its old
object back, so a write that was guessed right causes no render when it is saved.
