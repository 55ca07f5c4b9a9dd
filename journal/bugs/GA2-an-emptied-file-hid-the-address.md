# GA2. An emptied file let the earlier rules come back

**Found by.** An independent tester of the repairs.

**How it showed.** With the file `followed` emptied or zeroed, as a power cut can leave it, a database that was put back served a hidden row, as in [TS2](TS2-an-undone-restore-brought-back-the-rules.md).

**Cause.** A file without a checksum is read as an earlier release's, so the damage passed for another address.

**Fix.** The fix of [GA1](GA1-a-node-that-came-back-from-staging.md) removed that file. Of the one that replaces it, only the existence counts.

**Test.** None of its own, since no content is read any more. TS2's test covers a folder without the new file.

**Cost.** None.
