# TE7. Prefetches use up a user's joins (open)

**Found by.** An independent tester of the clients and connectors.

**How it shows.** After eight Next.js pages of 50 prefetched links, over 20 pages lacked their rows, and the user's own tab took about 3 s to connect.

**Cause.** Each signed-in `prefetch` opens a socket, and those share the user's limit on joins.

**Why it is open.** We built no fix. Requests with the same token could share a client, as signed-out ones do, but must then be kept from each other's answers and from stale rows.

**Test.** packages/client/test/te7.known.ts, which is expected to fail.
