# FF6. An aggregate in doubt kept a list from growing

**Found by.** An independent tester of the fixes to devices.

**How it showed.** Offline, a user deleted a chat's last message. `loadMore` then did nothing to a list of chats with the time of their last messages.

**Cause.** The fix of [DV10](DV10-a-pending-delete-moved-a-count-without-its-row.md)'s sibling made such a page `partial`, which the list took to mean that the node had not sent its rows.

**Fix.** A query says apart from its status whether it has all its rows. The list goes by that when it grows, for `hasMore`, and to know that its cursors were accepted.

**Tests.** "a list grows while a pending write leaves an aggregate of its rows in doubt" in packages/client/test/pages.test.ts.

**Cost.** A query in doubt tells its listeners once more, when its rows become complete.
