# UK1. Making a slot crashed Postgres 18

**Found by.** The random test of transactions, in 3 of 11 runs of seed 7004 on Postgres 18.6.

**How it showed.** The process that made a slot, for a copy or for the tailer, died of a segmentation fault. Postgres then ended every session.

**Cause.** A fault of Postgres. When an aborted transaction outgrows `logical_decoding_work_mem`, Postgres 18 discards its changes, and marks its savepoints as streamed.
At the abort it has `pgoutput` say so. A slot that is being made has no function to write with, and the core dump shows the call of that null pointer.

**Fix.** From Postgres 18, a session that makes a slot sets `debug_logical_replication_streaming = immediate`, as any role may. Postgres then discards nothing.

**Test.** `TestMakingASlotBesideSuchAJobDoesNotCrashPostgres`.

**Cost.** That session writes each change to a file, for as long as the slot waits for open transactions. That is slow ([FO3](FO3-a-new-slot-is-slow-on-postgres-18.md)). Unlimited decoding memory would avoid the fault too, but could exhaust the server.
