# The demo served a deleted issue's file, and showed a refused one as still being saved

**Found by.** An independent tester of the demo.

**How it showed.** After "Delete this issue, with its comments and files?", the file's address still answered. A file of 61 MB was both "Rejected" and "Still saving".

**Cause.** The backend served any stored file, for good. A refused file's write stayed pending until the user decided.

**Fix.** A file is served only while an attachment has its key, and is deleted with the last one. A refused file's write is rejected and kept.

**Tests.** "a photo that is attached offline shows at once and after a reload, and reaches the other user" and "a file that the backend refuses is rejected, and no longer shown as being saved" in examples/tallyboard/app/test/everyday.test.ts.

**Cost.** A browser asks once for each picture that it shows, and gets 304.
