# 1400. Every stored write has its origin

**The problem.** A client cannot send a write again if it went out without its origin, and the ledger no longer says whose write had that id ([FA5](bugs/FA5-a-copys-many-runs-get-a-write-given-up.md)).
A backup can be of any age, so whatever the design, Postgres must remember something of every run that has written.

| option | verdict |
|---|---|
| Name all runs in the ledger's row | Each write would store and stream a list that never stops growing. |
| Move runs that leave that list to a table | It costs a write nothing. But a node would need a new question to Postgres, the protocol a new answer, and both a mark of when the table began. |
| Send every stored write with its origin | Chosen. It takes a shortcut out of both clients, and adds no mechanism. |

Only the last was built. Writes with origins used to stay out of shared transactions, which would now have been nearly all writes. So `advance_all` settles origins too.

**Cost.** Each claim by a client with storage takes one more advisory lock and one upsert. `levada.origin` gains a row, for good, for each run that writes at all, and each such run counts against `runs_per_minute`.
`levada.made` keeps up to 20,000 writes of such a client, and not 1,012.
Twelve clients that each made 200 writes in turn took 2.9 s, against 2.8 s without origins, in one run on a busy machine. Throughput was not measured.
