# One encoding for a row, from the log to the socket

**Problem.** The budget gives a node 0.3 ms to open a view of about 150 rows, and 20 µs to send a frame. If the copy
stored one format, the operators worked on decoded values and the socket carried a third, each row would be decoded and
encoded on the way, and a cache of each form would follow.

**Options.** These were weighed on paper, not run.

1. JSON on the wire, made once for the node and cached beside the row. Easy to read in a browser's tools, but a row is held
   twice, and `int8`, `numeric` and microseconds need strings and a schema anyway.
2. Every cell in an order-preserving encoding, so that a comparison is `bytes.Compare` and a key is a slice of the row. It
   loses what Postgres keeps but does not compare: the scale of `1.50`, the sign of `-0`. An enum would travel as a rank.
3. Length-prefixed cells, each in its plainest form, with a separate function from a cell to its sort key.

**Choice.** 3. The tailer encodes a row once for the whole cluster. The log, the copy, the views and the patch all carry
those bytes, and a patch is put together with `append`. Skipping to a column needs no types, so a filter touches only the
cell that it tests. The cost is that a patch is not readable without the schema; control messages stay JSON for that reason.

Timestamps count from 2000, as Postgres's do. From 1970, the last 30 years of its range would overflow.

The digest is a sum of CRC-32Cs passed through a finalizer. It is 32 bits because JavaScript has no cheap 64-bit
multiplication, and it is only ever used to detect a disagreement. A first sketch also used it to decide that a row had
changed back and need not be sent. At 370,000 deliveries a second, a 32-bit comparison would have dropped a real update
about every three hours, so that decision compares contents (002).
