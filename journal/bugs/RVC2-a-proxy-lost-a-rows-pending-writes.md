# RVC2. In Vue's `ref`, a form's row forgot its pending writes

**Found by.** An independent tester of conditions and files.

**How it showed.** A form kept its row in `ref()`, while an edit of that row was pending. That edit lost to Bob's with the same version, and the form's write then replaced Bob's text.

**Cause.** The link from a row to its pending writes was in a `WeakMap`, which knows no proxy.

**Fix.** The link is a function under a symbol of the row, which proxies pass on.

**What failed.** A spread still loses the link, so that part stays open. An enumerable symbol would survive it, but would fail apps' own deep comparisons of rows. Naming the row's rejected writes for every copy would reject a form that was opened afterwards.

**Tests.** `conditions.test.ts`. For a copy, `rvc2.known.ts` is expected to fail.

**Cost.** None that we know of.
