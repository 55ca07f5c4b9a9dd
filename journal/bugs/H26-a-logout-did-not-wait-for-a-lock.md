# H26. A logout did not wait for a locked SQLite file

**How it showed.** Another program read the file for 34 s. The client gave up on it after 30 s. A logout just then failed after 50 ms, and left the user's data in the file.

**Found by.** A tester of the fix of H23.

**Cause.** That fix shortens every wait for 30 s after one in vain, and did so for a logout too.

**Fix.** A logout begins with a full wait. The last test of `packages/client/test/shared-file.test.ts` shows it.

**Cost.** Such a logout can take 30 s before it fails.
