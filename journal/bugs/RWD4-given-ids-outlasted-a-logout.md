# RWD4. A note of a user's temporary ids outlasted the logout

**Found by.** An independent tester of the browser client.

**How it showed.** After a logout and a restart, `localStorage` still told how many rows the user had inserted.

**Cause.** The fix of DEV22 moved that note there from `sessionStorage`, and nothing removed it.

**Fix.** A logout removes it, in each tab.

**Tests.** `foreign-ids.test.ts`.

**Cost.** None.
