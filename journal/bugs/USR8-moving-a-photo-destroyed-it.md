# USR8. Moving an offline photo destroyed it

**Found by.** An independent tester who built an app for field service from the manual.

**How it showed.** A delete and an insert moved a photo to another key. The delete dropped the file, and the insert was rejected as `cancelled`, and not kept.

**Cause.** A delete that undid a waiting insert cancelled its file at once.

**Fix.** A delete cancels nothing, and a file stays while any pending or kept write names it.

**Tests.** "the delete of a pending row cancels nothing, so the file can move to another row" in packages/client/test/attachments.test.ts.

**Cost.** The file of a deleted row is still uploaded, unless the app cancels it.
