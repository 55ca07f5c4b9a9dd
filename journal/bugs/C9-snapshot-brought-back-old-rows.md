# C9. A snapshot brought back old rows

**Found by.** The review of b9051ec.

**How it showed.** A prefetched query that was first shown after a write had been saved had the server's older rows, as `complete`.

**Cause.** Each query left the snapshot only when its own answer came, whatever version the client had reached.

**Fix.** Each answer of a snapshot has its position. It is ignored once the replica is past that, or the client is online with pending writes. Sources
that still show a snapshot leave it before any other source tells of later rows.

**Test.** packages/client/test/snapshot.test.ts.

**Cost.** A query that opens after the client has passed its snapshot is `partial` for a round trip, and may be empty meanwhile.

**What lost, and what remains.** Ignoring every snapshot once the client is online is simpler, but would make `prefetch` useless on a navigation and
in a second tab.

**Found later.** A query that opened while the client was connecting again hid a pending write, which the rest of the page showed. Once any query has left a snapshot,
pending writes now count as they do online.
