# USR7. A write whose photo was refused could never be saved

**Found by.** An independent tester who built an app for field service from the manual.

**How it showed.** An expense's photo was too large, and the user had replaced it. The insert was rejected, and its edit too. Each retry brought the same file again.

**Cause.** A kept write could be retried only with the bytes that had been refused.

**Fix.** `replace` puts another file under the same key, and the retries then go through. Skipping the upload of a file that a later write seems to remove was not taken: it is the same guess that lost writes, and the row would name a missing file if that later write failed.

**Tests.** "another file under a %s one's key saves its writes" in packages/client/test/attachments.test.ts. packages/testing/files.test.ts runs the manual's recipe.

**Cost.** The app has to offer the step.
