# DV6. A tab with no listener swallowed another tab's rejection

**Found by.** An independent tester of the TypeScript client.

**How it showed.** An editor wrote offline and was closed. An open dashboard sent the write, which was rejected. The editor's next page heard nothing.

**Cause.** A page kept an unheard failure only if it had found the write on the device when it loaded.

**Fix.** It keeps that of any other page's write, and that of its own if it has had a listener.

**Tests.** "a tab with no listener leaves another tab's rejection to the next page" in packages/client/test/other-tabs.test.ts.

**Cost.** A page that never listens holds the contents of others' failed writes, up to 20,000.
