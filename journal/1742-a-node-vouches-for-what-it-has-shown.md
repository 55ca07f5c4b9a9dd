# 1742. A node vouches for what it has shown

Replaced by [2000](2000-a-fence-before-each-delivery.md).

**Problem.** A crash clears `levada.delivered`. The run's cut then rose only to what the log or a copy had stored, and clients are up to 50 ms ahead of that. So after one crash nearly every active device counted as beyond a restore ([RG1](bugs/RG1-a-crash-with-the-node.md), [RG2](bugs/RG2-a-crash-with-the-tailers.md)).

**Decision.** A commit is known by its version and its time, and the log continues only that very commit. Before a node shows a commit, it writes those to a small file.
If the log leads through that commit into another run, that run has it, and the node raises the old run's cut to it. Until it has, it takes no write in the new run. Its ticks do not wait.
A new epoch, a repair or a new copy proves nothing, and leaves the cut as it was.

None of these was built:

| option | why not |
|---|---|
| Give the node's highest ids to the cut also when it keeps its copy, as the tester proposed | If a whole machine is restored, the node's ids are as old as Postgres's. A mutator could then store a lost row's id, which is now refused. It would not spare an edit of the latest row either. |
| Take the end of the recovered WAL | Restored files may have run unseen, and gone past the lost versions. |
| Sync the file, or a commit in Postgres, before each delivery | That puts a flush on the way of every change. |
| Put the commit's time into each write's basis | This would cover a power cut too. It changes the protocol and both clients, and Postgres would need the times of the commits that were replayed. |

**Cost.** One write of 114 bytes for each tick, without a sync. After each restart of Postgres, a node's writes wait for one more connection and statement. Neither was measured.
