# CON9. After a reload, or in a second tab, a new row did not sort last

**Found by.** An independent tester of the connectors.

**How it showed.** A user added messages with a serial id, and reloaded while they were pending. The list of the latest three was `complete`, and lacked the newest.

**Cause.** Each page began its temporary ids at a random place, so that two tabs need not agree on them.

**Fix.** A page that sees another's pending block above its own leaps past it, by a random gap of one to two million blocks. Where ids are out of order all the same, as for a retry behind a newer row, the answers that use that column are `partial`.
Ranking rows by their writes' places would be exact, but the value by which a row sorts is also the one by which it joins.

**Tests.** packages/client/test/id-order.test.ts.

**Cost.** Two tabs that leap at the same moment share a block about once in a million times. After a thousand or more leaps in one queue there is no room, and such answers are `partial`.
