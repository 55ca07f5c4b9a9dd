# 1490. The forty contradictions

An independent reader of the manual listed 40 places where it contradicted the brief or itself. Where the product broke the stronger statement, we took that for a bug. The numbers are that reader's, and are not those of the older bugs D1 and so on.

| how it was settled | contradictions |
|---|---|
| The product was mended | 6 ([N29](bugs/N29-a-patchs-length-told-a-secret.md)), 7 ([N12](bugs/N12-a-new-database-sent-a-column-that-waits.md)), 9, 10, 15, 16 ([N24](bugs/N24-a-search-kept-case-in-rare-scripts.md)), 18, 21, 23, 26, 29 (the rows' identity) and 40 |
| It was mended, but for a remainder among the known issues | 12 (restores) and 22 (N11) |
| It is an open bug, with a test | 2 and 14 (K4 to K7, N17), 5 ([PD5](bugs/PD5-a-many-to-many-relation-ignores-its-limit.md)), 25 (K4, N45) and 31 ([PD31](bugs/PD31-a-crash-around-a-polled-migration.md)) |
| A page was out of date | 1, 11, 13, 17, 20, 24, 27, 32, 33, 34, 35, 36, 37, 38 and 39 |
| No fix is possible, and the page says why | 3 (a disk that takes no write can note nothing), 4 and 19 (polling), and 28 (a browser's own files) |
| Both statements hold | 8 (the configuration chooses the order of text) and 30 (a slot that is lost across a restart may hide a fork) |

**The other half of 29 has no fix.** Queries outside a preview have no rows until the replica is loaded. `watch` returns in the app's own task, and IndexedDB answers only in a later one, so no design can give stored rows at once after a start.
A larger preview, or reading by table, would only shorten the wait. Promise 13 holds as it is worded: the query is answered at once, as `partial`, from the rows in memory, and `status.storage` says `loading` meanwhile. docs/client.md now says why.
