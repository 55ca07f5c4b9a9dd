# LIM5. Eight reads of 6,001 short rows took gigabytes

**Found by.** An independent tester of limits.

**How it showed.** 5,000 tasks each came with their team and its 1,000 members. Eight requests took the node over 4,000 MiB. The Go client and the native core made the same five million rows.

**Cause.** An answer was a tree, with a list of its own for each parent, and nothing counted it.

**Fix.** Parents that join by the same values share one list, and whatever walks an answer enters a list once. What cannot be shared, as beyond a junction, is charged to the request while it is made. The node now peaks at 74 MiB ([3180](../3180-what-a-request-may-take.md)).

**Tests.** client/replica/shared_test.go.

**Cost.** None that we could measure. The native core still writes each parent's rows into the JSON that it hands to its own app.
