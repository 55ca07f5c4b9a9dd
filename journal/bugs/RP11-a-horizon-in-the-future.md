# RP11. A clock that had run ahead expired every new client

**Found by.** An independent tester who followed reports about other projects.

**How it showed.** Postgres's clock was ahead by more than the ledger's retention, and was then put right. Every new client's writes ended as `unknown`.

**Cause.** The ledger's horizon went by Postgres's clock alone, and may never go back. Client ids were dated by the node's clock, and so came before it.

**Fix.** The horizon moves only as far as both clocks allow. A node also dates new ids after the horizon, wherever that is, which covers two wrong clocks and a horizon that is already in the future. It reads the horizon at its start, after collecting, and whenever a write meets it.

**Test.** `TestANewClientWritesThoughAClockHasPutTheHorizonInTheFuture`.

**Cost.** The first new client of a node waits for one query. If both clocks jump ahead, live rows are still collected, and writes that were under way end as `unknown`.

**What failed.** We turned down moving the horizon back: a client whose row had been collected could then have its first write applied twice.
We first read the horizon before the installation. A lone node that had to upgrade then took its own connection for another node's, and refused to start.
