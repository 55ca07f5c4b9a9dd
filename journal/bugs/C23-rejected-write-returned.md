# C23. A rejected write came back after the database's connection was lost

**Found by.** The review of b9051ec.

**How it showed.** A tab lost its connection to IndexedDB, and then reported a write as rejected. A reload showed the write again.

**Cause.** Settled writes were deleted through the connection that had failed, and the error was ignored.

**Fix.** A deletion that fails is tried again on a new connection. It first checks that the database is still this group's, and spares the outcomes
that another leader has stored.

**Test.** "storage whose connection is lost" in packages/client/test/chromium.test.ts.

**Cost.** After the site's data has been cleared, the tab makes an empty database anew.

**What lost, and what remains.** The failed exchange is not tried again. On a cleared database that would start anew, and give up writes that the tab
can still send.
