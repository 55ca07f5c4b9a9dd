# LIM10. A count with two lists of 2,000 values was never answered

**Found by.** An independent tester of limits.

**How it showed.** Over a million rows it was refused after 25 s.

**Cause.** Each row was compared with each value.

**Fix.** Once a pass has searched a long list 16 times, it sorts a copy and halves that. The same goes for `not in`, a part of JSON, `overlaps`, and the Go client's answers. A repair of a few rows sorts nothing.

**Tests.** `TestALongListOfValuesCostsARowLittleMoreThanARange`, `TestALongListHasTheSameMembersOnceItIsSorted`.

**Cost.** 24 bytes for each value, during the pass.
