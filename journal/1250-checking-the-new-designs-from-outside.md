# 1250. Checking the new designs from outside

## The problem

[The black-box check](../lab/blackbox/README.md) held on the new engine, but it met few of the new designs. Its large transactions all committed, no fault was aimed at a repair, and each copy fitted in memory.
It had no session rule, search, column family or signed-out client, and never started a cluster as the manual now advises. The scenes `edits` and `presence` stood apart from the pass, and compared nothing with SQL.

Its planted bugs forged patches or changed the configuration. Neither can show that a run reaches some branch of the tailer.

## What we did

The pass has nine more runs, and so 40. Most say whether they met their subject: a node's metrics must show a staged commit, a repair under way, or a thousand reads from the disk.

A plant may now be an edit of the server's source, which reaches the compiler [through an overlay](0522-planting-bugs-through-an-overlay.md). We weighed making the scenes trials of `make mutants`. That would run each plant three times, beside Go tests whose ports they would take.

| subject | plant | caught by |
|---|---|---|
| a streamed transaction aborts | Its rows are committed with the next one. | `one-version` |
| … or undoes a part | The rollback is ignored. | `one-version` |
| … or its tailer dies | The next tailer trusts Postgres to report each rollback. | `one-version` |
| a repair after a lossy failover | It keeps the rows that lost commits changed. | `one-version` |
| … with a fault in the middle | It does so only in a node that restarted meanwhile. | `one-version` |
| writes saved together | Only the first is tested by its rule. | `write-rules-hold` |
| a copy larger than memory | A scan that waited for the disk skips a row. | `one-version` |
| edits across a resume | A changed long row is not sent; nothing is sent as an edit. | `no-wrong-patch`; `sends-little` |
| an ended session | Postgres does not test it; the node tests it only at first. | `session-ends` |
| presence | A revoked user stays; a dead node's members stay for 14 s. | `only-admitted`; `gone-in-time` |
| families, secrets, tokens | Four changes of the configuration; a token lasts 2 s too long. | a verdict each |

## Three plants were missed at first

**Each bulk job hid the one before it.** Every job rewrote all its rows, so what an abort had left behind was overwritten in the same commit. A job now spares another fifth of the rows each time.

**Killing the tailer did not make Postgres spill.** It fails to report a rollback only of rows that it has streamed from its spill files ([1060](1060-staging-open-transactions.md)). Our first guess was that the job had to write again after the fault. That was not enough.
The slot must also be confirmed past the job's rows, and the 2 s that we waited were too few. The scene now waits for that event. The product then read the WAL again in both of two tries, and gave the right rows.

**The plant for a resume lay on the path by keys,** which these small clients seldom take. We did not look whether it had fired. On the path by content, it was caught.

The first two were holes in a scene that had already held. Only a plant showed them.

## Made stricter

A dropped slot used to excuse a new epoch. It now does so only beside another fault, since promise 37 keeps the epoch. `edits` and `presence` keep their bounds, have the bank's writers beside them, and are compared with SQL.

## Found

No run showed a wrong row or lost a write. After a tailer changed during bulk jobs, nodes warned that a stage could not be made since "the copy is damaged". It was not, and no copy was replaced. Postgres was probably streaming a transaction that the copy already had. The warning no longer says that.

## Not judged

`cold` runs the code for missing pages, but on a fast disk, and does not measure memory. The check has no first copy that is resumed, and no schema of over 64 tables. [Its list](../lab/blackbox/PROMISES.md) says which promises have only tests.
[800](0800-runs-of-the-black-box-check.md) has every run.
