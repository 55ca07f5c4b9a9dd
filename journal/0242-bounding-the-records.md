# Fewer records, in a table that bounds itself

**Problem.** With 1,000 new clients a second, the records filled a 21 GB disk in 25 minutes (132, and 947). On the slice they
were also 0.05 cores, at 300 µs each, and a fifth of the node's garbage.

**The record on leaving was worth nothing.** A client resumes from the last record that it was told of, and nobody can tell a client
that has gone. It sends the same lists whether or not a later record exists, and all its keys if it was never told of one. A later record can
even do harm, as it may have keys from a patch that was lost with the socket. So none is written (`af15196`), and a client that stays
under 5 to 10 s has none at all. Instead, what a client had to send to resume now counts towards its next record, so one whose record
was lost soon gets another.

We did not put the first record off further. With lives of 200 s on average, waiting a minute would save a quarter of the records by our
reckoning, 0.006 cores, and a quarter of a dead node's clients would have to send all their keys.

**The table was mostly air.** Pages were left half empty for rewriting, but a real record has 2.7 KB, not the benchmark's 1.8, so
each got a page of 8 KB to itself. Pages are now filled. That depends on vacuuming: without it the benchmark's table was 12.3 KB a record,
and with a vacuum between its rounds 4.2. Its WAL went from 2.03 to 2.16 KB a write.

**The bound** is `records_mib`, 4 GiB by default.

1. *A fixed number of slots, by hash.* It needs no collecting, but evicts connected clients as readily as those long gone.
2. *Tables in rotation,* emptied in turn. The fence would have to span them.
3. *Deleting the oldest.* Chosen. An index on age would be written with each record, so each node samples 256 pages every 10 s or so, which
   gives both the bytes in use and the age to cut at. At 40% of the bound it cuts back to 32%, and vacuums.

A long transaction can keep Postgres from reusing any of that. So a table that outgrows the bound is emptied, and while even that is
impossible, as during a dump, records are dropped. Either costs each resuming client one round trip. The table can pass its bound by what is
written between two samples.

We gave one store the target's rate for seven minutes, 1,000 new records and 700 rewrites a second, of 2.6 KB each, with a bound of 768 MiB. Of 1.9 GB written, the
table stood at 554 MiB from the fifth minute on, with 95,000 to 135,000 records. None was dropped, and it was never emptied.

**On the node,** keys are now sorted one table at a time and on their top 24 bits only, which about halved encoding (103 and 146 µs against
175 and 302, on a very busy machine). Amending a record makes 14 allocations, not 736. A batch goes to the driver as one string, since an array
made five times its size in garbage.

**A client's write** takes 90 to 215 µs on the node, 0.009 to 0.014 cores on the slice; a quarter is the system call, and nothing else stands out.
We left it.

## The ledger

Its rows were kept for 97 days, and that could not be a setting: a node that collected sooner than the SQL function assumed could let a write apply
twice. Yet every node holds every ledger row, so an app with many passing writers needs a shorter time. Now Postgres keeps a **horizon**. A collector moves it forward,
commits, and then deletes the rows last touched before it; an id issued before it cannot start a row. A row is never touched earlier than its id was issued, so no
clocks need agree, and nor need the nodes' `ledger_s`.

The first version had a hole, found by rereading. A node with a longer `ledger_s` admitted a collected client without asking, missed its row in the
copy, and said `ledger_behind`; on which a client sends its pending writes again. A node now asks Postgres before it says that.
