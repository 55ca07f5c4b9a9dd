# RVB5. Text that merely parsed counted as exact

**Found by.** An independent tester of apps through migrations.

**How it showed.** After a key went from `int` to `text`, an older app got `'007'` and `'7'` both as 7. Saving the first back overwrote the second.

**Cause.** The conversion of [3160](../3160-an-app-says-what-it-knows.md) skipped the way back for text.

**Fix.** Text must convert back to itself. Outside a key, a float, a decimal or a time may be spelled otherwise if it says no more, since the app's own writes spell it so.

**Tests.** `TestAValueOfAnotherTypeIsReadExactlyAndWrittenBackAsItWas`.

**Cost.** Such a row outdates the app.
