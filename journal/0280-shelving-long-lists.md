# Shelving long lists

Replaced by [582](0582-route-first-and-immutable-sets.md).

**Problem.** A tick that changed a window walked all of its entries, three times. That is nothing for a top-50 list. But an app that
preloads "all open cards of my team" paid 18 ns for each row at each commit, and the work was billed to its users: a list of 30,000 rows
that changed 50 times a second was in the end refused. We had met that in the browser's speed test, and had exempted a user who was alone
on a node (472dd9b). That made the test pass and mended nothing. A query would work on a developer's machine and be refused in production.

**Options.**

1. *An array of entries for each window,* searched by halves. It is one way for all windows, but 4 million of the slice's 5 have at most one entry,
   and it would have changed every function of the package.
2. *A sorted index beside a long list.* A second way to insert, delete, judge and show.
3. *Pages:* a long window as many short ones, by a hash of the key. Each would need the parent's row and the routes of the whole.
4. *A shelf.* A window that is complete and well within its limit shows all that it has, so its order decides nothing. Keep its entries in a map by row,
   and for each tick put on the list only those that the tick concerns. The code that updates and shows a window then runs as it is, on a list of two or three.

Only 4 was built (a9e48a7), in 90 lines. A list is shelved the first time that a tick finds it longer than 256, so one that never changes pays nothing.

| one update in a list of, µs; three alternating runs, busy machine | before | after |
|---|---|---|
| 100 rows | 7.5, 8.0, 7.9 | 7.9, 8.3, 7.4 |
| 1,000 | 31, 29, 27 | 6.4, 7.2, 7.0 |
| 10,000 | 182, 182, 185 | 8.0, 7.4, 7.3 |

`go test ./internal/group -run '^$' -bench AgainstList` repeats it. My first figures showed almost no gain, twice: once because the query had been
refused and nothing was measured, and once because the test's client sums all its rows at each patch. The random test now shelves lists of two and
three rows in two thirds of its seeds, and reaches every line. The exemption is gone.

**What is left.** A shelf takes a map entry for each row, on Go's heap. A list that is *at* its limit is still walked. Shelving all but its tail would
have to sort the rest each time that the tail ran out, and by calculation gains only about four times at a limit of 1,000. And when a list's routes
are made afresh for its driver ("the projects that I am in"), the whole shelf is taken down and sorted, which is dearer than the walk was.
