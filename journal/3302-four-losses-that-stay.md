# 3302. Four losses that stay

OPS9, OP27, MS1 and DEV25 are in [the known issues](../docs/known-issues.md), each with its test. This says what was tried, and why the rest cannot be mended, or at what price.
Each argument gives two histories that Levada sees alike, and in which it must act differently.

## OPS9: rows are restored without a pause

A device queues an edit of note 2. Postgres then runs, in this order: `TRUNCATE`, a `COPY` of note 1, `setval` to 1, and an insert that draws the id 2.

- In one history that is a restore, and then another user's new note. The edit must be held.
- In the other it is a job that reloads the table, and its last insert is note 2 again. The edit must run, since the app's own work holds no write.

The statements are the same, and so can the rows be. So any rule either misses the first or holds the second. These were weighed, and none was built:

| sign | why it is not enough |
|---|---|
| The sequence has gone back. | It is exact while it lasts. But `setval` is not decoded and fires no trigger, and the very insert that does the harm ends the sign: the sequence is at 2 before and after. A look each second, or in each write, sees nothing. It would also stop all writes at each `RESTART IDENTITY`. |
| A `TRUNCATE` of a table with a serial key. | That holds the reload's writes, and misses a restore that deletes. Writes to other tables, and mutators, can name such a row too, so all would be held. |
| A session that is called `pg_restore`. | `psql` restores too, and the session is gone when the write comes. |

`levada pause` is the question that tells the two apart.

## OP27: an old primary runs on with its quorum

The primary has the standbys A and B, and needs one of them. A falls silent.

- In one history A has died. Writes must go on, as the quorum says.
- In the other A was promoted. Writes must stop.

The primary and B are in the same state in both. So a process that reaches only those, and other processes that reach only those, cannot tell. To wait for every standby would end the bug, and the quorum with it. `levada standbys --may-promote` already does that.

What such a process can learn is what another has seen, since each batch in the log names its timeline. We built that: a tailer that heard a later timeline stopped all writes on its own primary, within a second of the other's first batch.
An independent tester then gave one node the URL of a standby that had been split off for a test. That looks the same, so production stopped until `levada resume`. We took it out again. It could not have saved the writes from before the first batch either.

## MS1: one snapshot of memory has Postgres and the tailer

Both runs from that snapshot begin with the same memory and clock, so they differ only in what they deliver. Suppose each of N commits is one of two, and a device keeps a token for the commits so far, and may stay away for good.

Postgres must accept the token of each prefix of its own history, and refuse that of any other. No secret helps, since the snapshot has it too. Whoever has Postgres's state can therefore make the tokens of both first commits, see which is accepted, and go on to the next.
That recovers all N bits, though later commits may have overwritten every row. So an exact answer keeps at least a bit for each delivery, for ever, and in practice a hash: at 500 fences a second and 8 bytes, 350 MB a day.

So a fix exists, but none in bounded space. Every database would pay for it, so we have not built it.

## DEV25: a restore loses the keys of writes by HTTP

A dump has a payment, and leaves out `levada.keyed`. A request then comes with the key K.

- In one history K made that payment. It must not run.
- In the other some other key did, and K is new. It must run.

The restored databases are the same, since only the omitted rows had the key, and a key says nothing of its age. The nodes never have those rows. So only a refusal of all keyed writes would be safe, and for as long as a caller may repeat one.
