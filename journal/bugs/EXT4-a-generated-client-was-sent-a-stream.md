# EXT4. A generated client hung on every read

**Found by.** An independent tester of outside standards.

**How it showed.** A client that lists both types of an answer in `Accept` was sent events, even with `_live=false`, and read them for ever.

**Cause.** Any mention of the type counted.

**Fix.** `_live` decides if it is given. Otherwise the header must rank events above JSON.

**Tests.** `TestOnlyACallerThatPrefersEventsGetsThemUnasked`.

**Cost.** A caller that lists both types alike, and wants events, must give `_live`, as the manual always said.
