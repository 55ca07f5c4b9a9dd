# The operator names the standbys

**The problem.** A commit must not reach clients before every server that may be promoted has it. Levada inferred that set from
`pg_stat_replication`, in two SQL statements over five tables, with a rule of 16 MB for "caught up", a rule of one minute for "not a handshake", and a pattern for the names of backup tools.
Each fix moved the error: G304's fix for a standby that was counted twice caused G500, in which a standby was forgotten and saved writes could be lost.
A read replica that nobody would promote stopped sync for 10.2 s when it was stopped for 10 s.

Two things are not in Postgres at all: which replica would be promoted, and whether two connections without a slot are one server.

**Options.** None was chosen for speed, so they were compared by the cases that they get wrong.

| option | what goes wrong |
|---|---|
| Go on inferring | Every rule for "the same server" either forgets a standby or waits for a ghost. |
| Wait only for a declared list, and pause writes when an undeclared replica appears | Adding a first replica is an outage. Standbys without a slot cannot be named. |
| Wait only for synchronous standbys | The usual asynchronous failover loses saved writes by default. |
| **A word on each replica; await and alert where there is none** | A replica of which nothing was said stops sync when it leaves. The alert comes first, while nothing is stopped. |

**The design** is `internal/pg/failover`. One query returns Postgres's facts and two tables, and a pure function adds the look to what was seen before.
A slot stands for one server. Without a slot, each connection is another server until the operator says how many share the name.
A count falls only if that very connection is then seen to hold a slot or to be a backup. What was seen holds for one timeline; what was said holds through promotions, but not through a dump.

**Decisions that were close.**

- *Is a standby that was named in advance awaited at once?* With a slot, no: Postgres shows that the slot is missing or being seeded, and to wait would stop sync for hours. Without a slot nothing shows that the server does not exist, so yes.
- *After a promotion,* one of the names is the new primary's own, and nothing says which. So each is awaited again only once it follows the new primary.
- *Dropping a slot* used to end the wait. Cluster managers drop the slots of members that are down, so it no longer does.
- *A word beside Postgres's settings* is honoured too. Otherwise, to set `synchronous_standby_names` would silently void it.

**Wrong guesses.**

- That the old tables could be dropped at once. The last release's tailers write all five, so that would have brought back [O145](bugs/O145-an-upgrade-stopped-the-old-tailers.md). New installations lack them, and the next upgrade drops them.
- That keeping a failover slot for an asynchronous standby was a change of one condition. A first copy waited only for synchronous standbys, and had relied on a failover ending the epoch. Its snapshot could have kept commits that the failover lost, so it now waits for every awaited standby. This was found by reading, not by a failure.

**Cost.** A role without `pg_read_all_stats` that sees a handshake fail now waits for a word, where it used to guess right. So does a standby without a slot that reconnects while its dead connection lingers.
A look is one query, as before; its cost under load was not measured. About 890 lines of source were added, with the command and its messages, and 280 of dense SQL and Go deleted; tests gained 440 and lost 350.
