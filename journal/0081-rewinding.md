# A second database without a second copy

**Problem.** The replay needs a database with the rows of the run's start. At scale 1 that is another 8 to 9 GB, beside the
run's own database, its WAL and the nodes' copies, on machines with 24 GB of disk.

**Options.**

1. Copy the seeded files. Simple, and still possible: `Run` takes any database with those rows.
2. Undo the history from the old rows in the stream. Postgres sends them only under `REPLICA IDENTITY FULL`, which also changes what the
   engine is sent, and would hide the bugs that come from its absence. Not built.
3. Hold the slot's snapshot open through the run, and read old rows from it. That stops vacuum, and so changes the timings. Not built.
4. Dump the tables from that snapshot, compressed, before the load. Afterwards delete from the run's own database each key that the
   history touched, and restore those keys from the dump. It rests on nothing that the replay does not: that the history is whole.

**Chosen: 4** (9137084). Quaydesk at scale 1, 26.8 million rows in 8.1 GB, on a RAM disk of a shared and busy machine, with 60 s of
3,000 commits a second (179,889 commits, 412,314 rows):

| | time | space |
|---|---|---|
| the dump | 23 s | 2.2 GB |
| the history | | 166 MB |
| rewinding | 21 s | |
| replaying | 27 s | |

The replay keeps each table's changes in order on one connection, and tables on different ones. Spreading a table over connections
by key would be faster, but two rows that pass a unique value from one to the other could then fail.

Rewinding counts each table's rows afterwards, which notices a writer that outlived the capture only if it inserted or deleted.
