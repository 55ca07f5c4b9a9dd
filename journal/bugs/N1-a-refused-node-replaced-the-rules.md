# N1. A node that was refused at its start had already replaced the rules

**Found by.** The review of b9051ec.

**How it showed.** Somebody ran `levada serve` without `--log` on a database that a cluster was serving. After 10 s it exited, since the slot was taken.
But from its first moment the cluster went by that node's rules, and a user got another's rows. A node with another database's folder did the same.

**Cause.** A node without `--log` took itself for the only process, and applied its file before it had checked its folder or tried for the slot.

**Fix.** The node now checks its folder and its log first. If its file differs from the stored configuration, it applies the file only under the lock of the slot, while nobody
holds the slot and no other Levada process is connected (`DB.Alone`). The second condition covers a cluster whose tailer is just restarting. The node waits 10 s for a
predecessor to leave, and then exits. `levada dev` makes the same test. A node also collects no records until it has passed these checks.

**Test.** `TestAStrayNodeLeavesTheRulesInForceAlone`.

**Cost.** A single node with a changed file starts 0.1 s later. If the machine of its predecessor died, Postgres may keep that one's sessions for a while, and the new node then exits.
`levada apply` stores the file all the same, and after that the node starts.

**A database that had no schema.** A node that was refused for its folder had still installed the schema and the event triggers there. The first installation now asks the folder beforehand
(`TestANodeThatIsRefusedForItsFolderInstallsNothing`). A node with a new folder and another database's log still installs it before it is refused.

**What held.** A cluster's idle node, with its records elsewhere and no tailer, kept a session throughout 100 s, so it is seen. A single node whose clients keep knocking does not take itself for another.
