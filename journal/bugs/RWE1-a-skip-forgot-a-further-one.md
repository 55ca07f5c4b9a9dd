# RWE1. A skip under way overwrote a further one that a node had just told of

**Found by.** An independent tester of the last repairs.

**How it showed.** One backup of files was restored again and again by the manual. From the third time, a saved write got the id of an earlier round's.

**Cause.** A skip records where it ended in the place of the earlier end, since the app may have restarted the sequence. That also replaced an end which a node gave during the skip, so the next skip began too low.

**Fix.** If a node has told of another skip meanwhile, the further end stays.

**Tests.** `TestASkipUnderWayKeepsTheFurtherOneThatANodeTellsOf`.

**Cost.** None.
