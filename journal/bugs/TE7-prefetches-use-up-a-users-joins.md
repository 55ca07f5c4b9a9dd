# TE7. Prefetches used up a user's joins

**Found by.** An independent tester of the clients and connectors.

**How it showed.** After eight Next.js pages of 50 prefetched links, over 20 pages lacked their rows, and the user's own tab took about 3 s to connect.

**Cause.** Each signed-in `prefetch` opens a socket, and those shared the user's limit on joins.

**Fix.** [Entry 1590](../1590-a-visit-is-no-join.md). The hello of a prefetch says `once`. The node then keeps no record, and charges the socket as reading, not as a join.

**Tests.** packages/client/test/many-prefetches.test.ts and internal/session/gateway/visit_test.go.

**Cost.** One optional field in the protocol. An earlier node ignores it, so the fix needs both the new node and the new `@levada/server`.
