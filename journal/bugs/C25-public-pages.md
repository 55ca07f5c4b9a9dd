# C25. A site could render only two public pages a second

**Found by.** The review of b9051ec.

**How it showed.** Beyond that rate, `prefetch` with `user: null` waited out its timeout, and pages had no rows.

**Cause.** Each call joined with a socket of its own. A signed-out client is charged by its address, which here is the web server's, and may join 256
times in two minutes.

**Fix.** The signed-out calls of two seconds share one client, since its rows are public. A signed-in user's call still has its own.

**Test.** packages/server/test/prefetch.test.ts.

**Cost.** A socket outlives a signed-out call by up to two seconds, and the pages of that time share their rows' objects.

**What lost, and what remains.** More than four busy processes behind one address still reach the limit. Raise the node's limit of sockets for each
user then.

**Found later.** Sharing broke two things. A page got an earlier page's query at once and its others later, so its snapshot could mix versions; all answers are now
read at one moment. And the pages of two seconds could have more than a client's 1,000 queries, of which the rest were refused; a full client is now followed by a new one.
