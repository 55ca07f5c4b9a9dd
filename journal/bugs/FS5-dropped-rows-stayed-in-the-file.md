# FS5. Another name's rows stayed readable in the SQLite file

**Found by.** An independent tester of the fixes to devices.

**How it showed.** After a logout, the file had 998 of the 1,000 titles of another name that had a queue.

**Cause.** The logout deleted those rows after its own wipe, which compacts the file.

**Fix.** On storage that tabs do not share, the wipe comes last.

**Test.** "compacts the file only after another name's rows have left it", in packages/client/test/other-names.test.ts.

**Cost.** The wipe waits for one transaction for each other name.
