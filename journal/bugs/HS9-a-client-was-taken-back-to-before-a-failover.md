# HS9. A client was taken back to before a failover

**Found by.** An independent tester of the cluster.

**How it showed.** A client of the new primary dialed a node that was cut off with the old one. It was told `rewound`, and a committed row left a complete query.

**Cause.** The node asked its own Postgres whether the client's version was lost, and a former primary says yes. The same question admits a client of another epoch.

**Fix** (`ConfirmEpoch`). The answer counts only if a tailer has followed this run of Postgres, and the awaited standbys take a commit that is made after the question. A promoted standby never does.

**Tests.** `TestAFormerPrimaryConfirmsNoEpoch`.

**Cost.** One commit for each such question, which waiting clients share. While an awaited standby is away, a client of another epoch waits.

**Turned down.** Putting the timeline in the client's position. A socket outlives a failover, and keeps the history of its welcome, so the client would not have known.
