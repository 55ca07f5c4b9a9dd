# 979. Four small stalls, and a position that is not trusted

**A log server under a new name** ([O109](bugs/O109-new-names-for-the-log.md)). Removing the old name is unsafe, because its server may only be cut off. So a server that has not yet run under its name first joins without JetStream, asks the others for the members, and refuses to start if the cluster is full without it.
A cluster is full at the number of `--routes`, rounded up to an odd number and at least three. If others listen but none answers in 3 s, as with the last release, the server joins as before.

**Heartbeats** ([G145](bugs/G145-notes-pass-for-heartbeats.md)). A flag on each commit would need a new format, which the last release's nodes could not read during an upgrade. They ignore unknown flags of a batch, so the flag is there, and says that the batch's commits without ops are no heartbeats.
A true heartbeat in that batch is discounted too, and the next comes 250 ms later.

**The identity beside a generated column** ([O107](bugs/O107-full-identity-on-postgres-18.md)). Such a table now gets its key's index on every version. We had declined that because dropping the index breaks the app's updates unless the event triggers step in. They are now the default, and an installation without them keeps the whole row.

**Silent connections** ([G306](bugs/G306-a-silent-connection-held-up-a-start.md)). The watch now asks Postgres after 2.5 s and not 10, and covers the installation of the ledger's functions. It still cuts only a connection whose process is gone, idle or blocked in sending.
The cost is a short further connection every 1.5 s during a long statement, and a copy that begins again after 4 s without a byte. The other choice was to promise 15 s.

**The position of a message.** `pg_logical_emit_message` is reported to return an unrelated position on Aurora. A backfill now waits until the decoder has counted its chunk. A barrier cannot wait for its message, because the stream's reader is what commits it. It takes the end of the WAL inside its own transaction instead.
The test replaces the function with one that lies. Aurora was not tried.
