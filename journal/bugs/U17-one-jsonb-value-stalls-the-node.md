# U17. One jsonb value with a long key stalled every node

**Found by.** The review of b9051ec.

**How it showed.** Once nodes had indexed a `jsonb` column's contents, a client saved a key of 500,000 letters over a list of 240,000 numbers. The next commit of any table took 8 s.

**Cause.** A token is a path and a value. The path was built and hashed anew for each element of the list, inside the tick.

**Fix.** `EachToken` gives a path once for all the values at it, and the index goes on from that path's hash. A key of over 256 bytes gets no tokens, since no query can name it.
That also bounds the sibling case, of many small fields under one long key. The hashes are the same as before, so the index files keep their format.

**Tests.** `TestLongKeysDoNotMultiplyTheBytesOfAValuesTokens` counts the bytes, and `TestTheTokensOfAValueAreThoseThatQueriesAskFor` checks that none is lost.

**Cost.** None known. Small fields under the longest path that a query may have still cost 4 KB of hashing each, or some 50 ms for a write of 1 MiB.
