# 1265. A subset of the rows is not a subset of an answer

The [preview](1260-a-preview-of-a-large-replica.md) and the sliced description of a replica were read for holes, and each suspicion was tried on a real node.

## What was found

**A warm start could throw.** The session makes its map of keys in slices while the node works, and a patch finishes that work at once. The sliced loop tested for more rows, paused, and then took a row that was gone. The replica stayed whole, but nothing handled the rejection, which ends a Node process.
Five warm starts of 100,000 rows did not show it, since the node was the slower. With V8's compilers off, as a stand-in for a phone, three of three starts of 10,000 rows threw. The loop now pauses before its test, and none did.

**The preview gave answers that the stored version does not have.** Every query ran on its rows. So `not exists` listed an issue whose comment was left out, a count counted the few previewed rows, and the `one()` of another order named the wrong row. These were `partial`, but Suspense shows the first answer that has rows, and that used to be the stored one.

| option | |
|---|---|
| Also store what each `exists` and aggregate reads (not built) | It does nothing for a query that was not open. |
| Store the queries' keys, and answer no other (kept) | A query with an aggregate or an `exists` is not taken. Any other gives the same answer on each subset that has its shown rows. |

A write would thus vanish from the other queries, so no preview is shown once one is pending. A preview also goes if the replica proves to be damaged; it used to stay.

**Rows appeared after `logout`.** A client that was ended while it opened its storage still showed the preview, until the logout had finished. After `close` it stayed.

## What held

Chromium made 30 visits as two users, on one IndexedDB and two nodes. Each had 30 commits, among them revocations, and nodes were killed and a column was added on the way. 13 visits had two tabs, and 7 a tab of 0.1.0. All 43 tabs came to equal SQL.
After each visit a start without a network recorded what it showed early. 13 had a preview. All 39 of their answers were `partial`, and equal to the stored ones. Nothing was shown after a logout. A new epoch was only read, not tried.

## What is left

A commit that brings a row into a previewed list, and touches none that is in it, leaves the preview valid. If the page closes within a second, the next start lacks that row until it has loaded. To end that, every commit would have to void the preview, and a busy app would seldom have one.

The mends cost 65 gzipped bytes. Four more aliases of built-ins paid 34, and the order of modules 19. `order.mjs` made the bundle 11 bytes larger, so that search measured real builds.
