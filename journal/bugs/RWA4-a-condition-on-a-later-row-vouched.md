# RWA4. An edit on an older row passed behind a condition on a newer one

**Found by.** An independent tester of conditions.

**How it showed.** A tick was made on a server's snapshot at version 2. A form then showed the device's version 1 under that tick, and replaced Bob's report.

**Cause.** A conditional write vouched for its column, as if its condition had the value that the device showed beneath it.

**Fix.** A condition that names no write vouches only for the columns that its write sets. For the others, its step has the value that it found.

**What stays.** If the app raises the version itself, the tick's own value is what the form shows and what is stored, and that passes.

**Tests.** `TestAConditionOnALaterRowVouchesForNoEarlierOne`.

**Cost.** A condition on both kinds of column takes one more statement beside a trigger.
