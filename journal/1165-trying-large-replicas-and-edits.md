# Trying large replicas, edits and the shortened build

The changes of [1160](1160-what-the-bundle-is-made-of.md), [1161](1161-a-large-replica.md) and 1170 were tried against promises 4, 5, 13, 22, 26, 79 and 96.

## No wrong answer was found

[The trial](../lab/browser/README.md#the-trial) has three tabs in Chromium, 23,000 rows and three equal nodes. In 40 rounds the tabs' node was killed or paused, and pages loaded 323 times.
All 37,920 answers equalled SQL's, most of them beneath pending writes. No tab showed a mixed version, and all 1,200 counted writes arrived. In half of the rounds, one tab had the client of ee4c080f.
The trial has no mutators. Those were compared once with a fresh evaluation, in 12,000 random steps without a node.

## Three faults

**A resync dropped the preloaded rows for a round trip.** The hello left out the preloads whenever it had no rows to offer, so a local query went from 100 rows to none and back. Now only a new device does that.

**Edits took away the socket's back pressure.** An edit of 32 bytes still makes the client hash and store the whole row. Whole rows fill the socket, so that the node skips versions, and edits never do.
Here a narrow column of a 2 MB row changed 60 times a second, for 8 s, on a busy machine.

| | versions shown | longest lag, ms | longest stall of a timer, ms | `slow` errors |
|---|---|---|---|---|
| whole rows | 91 | 2,520 | 140 | 0 |
| edits | 8 | 2,708 | 1,103 | 5 |
| edits, with a rest | 99 | 155 | 91 | 0 |

If a patch edits rows of over 256 KiB in all, the client's next changes now wait 40 ns for each byte, which is about what Chromium took. A much slower device can still fall behind; only acknowledgements would end that.
Two options were not built. Sending long rows whole would lose the gain where it is largest. Merging versions in the client would leave the hashing.

**The built modules had an import at their end.** TypeScript leaves it there when it makes CommonJS, and the package then threw as it loaded.
