# RWE8. In the Go core, a copy with another user's version replaced that user's edit

**Found by.** An independent tester of the repairs to conditions.

**How it showed.** A trigger raised `version`. Bob's edit arrived beneath Ann's pending one, so her form showed her text with his version. Her next save, with a draft or `{id, version}` as `seen`, replaced his.

**Cause.** A copy had to wait only for the writes that had given one of its values.

**Fix.** It also waits for each pending write whose condition expects another value in a compared column.

The same test for writes that have failed would reject every later copy. So the core now notes which values a failed write showed ([3600](../3600-when-a-version-vouches-for-nothing.md)).

**Tests.** `TestACopyWhoseVersionCameBeneathAPendingEditWaitsForThat` and `TestADraftWhoseVersionCameBeneathARejectedEditReplacesNothing`.

**Cost.** None.
