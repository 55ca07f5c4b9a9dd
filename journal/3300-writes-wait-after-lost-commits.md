# 3300. Writes wait after lost commits

## The problem

A restore of Postgres's files sets its sequences back, and replaces no object, so [the seal](0900-seal-the-identity.md) holds. The nodes took writes seconds after Postgres had started, and `levada resume` skipped ids only later.
Postgres cannot know by itself that it was restored: a disk snapshot looks like a power cut, after which nobody may have to act.

## The rule

Only what has outlived the restore knows: the log, and the nodes' copies. Each has a last commit, and [the fence](2000-a-fence-before-each-delivery.md) says exactly whether Postgres has that.
A tailer asks before it takes the slot, and a node before it follows an epoch. If the answer is no, a flag in the seal stops every write until `levada resume`.

There is no window, because a node writes only in the lifetime of Postgres that its copy follows, and it gets there only through that question. The flag is in the row that each write reads anyway, so nodes of the last release and backends obey it too.

## Has this loss been resumed already?

The operator may resume before any node has asked. A node may also come back weeks later, with a copy from before the restore, and must not stop production.

| option | verdict |
|---|---|
| Compare the time of the resume with that of the lost commit. | It rests on the clocks of two servers. |
| A number for the last resume, which the node remembers. | Another number can be a backup's, or a later resume's. |
| **Postgres lists the epochs that it has left, and a resume marks them all.** | Chosen. A resume ends its epoch, so a backup in which an epoch is marked has all of that epoch. |

A backup from before the witness's epoch began does not list it. Files are restored only across a restart, so a resume in the server's present lifetime covers that case. If Postgres restarts once more before anybody has asked about that epoch, the command is asked for a second time. That can be a node that was away through two restores.

## What counts as lost

We first counted any lost commit. A test that promotes a standby beside a quiet primary then stopped all writes, though only heartbeats were lost. The same mistake held the writes of everybody who connected during a planned move.

So while only heartbeats come, a line's name also has the last change and its line. Postgres needs only that change to pass a write or a witness. A copy still needs its very version, since another history may have changes in between.

| option | verdict |
|---|---|
| Start an idle line at the first heartbeat. | Two rows in the fence for each change, for good. |
| Have clients name the last change. | Every client and stored queue would change. |
| **Put it in the name.** | Chosen. Clients treat a line as text, so older ones gain too. The name changes only at the second heartbeat, or a busy app's sockets would be told two names four times a second. |

## With no witness

If the log is lost too, a tailer stops writes where Postgres shows a restore: it has restarted without its slot, or its timeline began at a recovery target.
We first did so for any promotion that was not awaited, which broke the promise that a failover that loses nothing needs nobody.
We also let a node's copy end that wait, but a copy from before the backup then let writes in. A copy can show a loss, and never that there was none.

One snapshot of the disks of Postgres and of all nodes leaves no sign but in the clients. A client's word must not stop everybody's writes, so the manual has the operator resume before those nodes start.
