# RVC2. In Vue's `ref`, a form's row forgot its pending writes

**Found by.** An independent tester of conditions and files.

**How it showed.** A form kept its row in `ref()`, while an edit of that row was pending. That edit lost to Bob's with the same version, and the form's write then replaced Bob's text.

**Cause.** The link from a row to its pending writes was in a `WeakMap`, which knows no proxy.

**Fix.** The link is a function under a symbol of the row, which proxies pass on. A copy is judged by its values ([3320](../3320-what-lay-beneath-a-condition.md)), in every client. Dart, Kotlin and C now also refuse a `seen` that is another row.

**What failed.** An enumerable symbol would survive a spread, but would fail apps' own deep comparisons of rows. Naming the row's rejected writes for every copy would reject a form that was opened afterwards.

**Tests.** `conditions.test.ts`, the shared cases with each kind of copy, and `TestACopyOfARowWaitsForTheWritesThatItMayHaveShown`.

**Cost.** A tab keeps the rows that its failed and its last 1,024 saved writes showed.
