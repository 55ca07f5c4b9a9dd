# G154. A change overtook a row's generated values

**How it showed.** A transaction inserted a row into a table with a generated column, and deleted it or changed its key across the edge of a savepoint. The table also had an audit trigger with an `EXCEPTION` block. Each time, every node said that its copy was damaged, dropped its clients and copied Postgres again.

**Found by.** A tester of the core, in two runs of random transactions.

**Cause.** Postgres keeps each subtransaction's changes apart, and merges them by position at the commit. It files a row's change under the start of its WAL record, but a logical message under the end. So the message of `levada_generated` tied with the next record, and if that was of another subtransaction, either could come first. The stream of `insert; savepoint s; delete; release s` on Postgres 15 shows it:

```
0/1E72838 insert
0/1E72A00 delete
0/1E72A00 message
```

The message then became an update of a row that was gone.

**Fix.** The trigger follows its message with an empty one, `levada.spacer`, which no tailer reads. The first now ends before any later change begins. Passing over a generated update of a missing row would have hidden real damage, and would have left the tie in place.

No other message can be overtaken. Notes of migrations and results of writes are rows, which never tie. A backfill's chunk is the last record of its transaction, and a heartbeat or a barrier is the only one.

**Test.** `TestGeneratedValuesAreNotOvertakenByAChangeAcrossASavepoint`.

**Cost.** One more WAL record of 64 bytes, and one more message in the stream, for each row that is inserted or updated in a table with a synced generated column.
