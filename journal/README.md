# The journal

Each entry records one decision, and was written when the decision was made: the problem, what was tried, the numbers, and the wrong guesses.
An old entry may describe something that has since been replaced.

This page tells the key decisions in plain words. It needs no more than [the picture of the architecture](../docs/architecture.md): a *tailer* reads Postgres's changes into a log, each *node* keeps a copy of
the rows and runs its clients' queries on it as *views*, and each client gets *patches* to its replica. After the decisions come [a glossary](#glossary) of the entries' own words, and [a list of all entries](#all-entries).

Many figures are from single runs on a busy machine. The entries say which. [bugs](bugs/) has a note on each bug, and [runs](runs/README.md) has the raw reports.

## Reading Postgres

### 1. A broken history starts afresh, under a new name

- **Problem.** A restore, a failover or a lost replication slot can break the history of commits. Joining two histories would give wrong rows, and several processes may try to begin the next one at once.
- **Options.** Keep the slot and mark the break in its stream; give each history a slot with its own name; or keep one name and make the slot anew. We chose the last, on paper: making a slot waits for open transactions, and a crash at any step leaves at most one slot.
- **Numbers.** Another process took the slot over in 0.6 s after a kill, and in 3.1 s after a freeze.
- **Wrong guess.** We first replaced the publication in one transaction. If a table had lost its key, that rolled back, and the app's own updates would have failed for good. ([010](0010-a-slot-for-each-epoch.md))

### 2. Migrations travel down the log, like any other change

- **Problem.** Postgres does not stream DDL. At first any migration, even a new index, made every node copy again and every client start over.
- **Options.** Each node reads the catalog, which is always the latest and so wrong for a node that is behind; an event trigger works out the new schema in SQL; or the trigger only notes the table's shape in the migration's own transaction. We chose the last, on paper.
- **Numbers.** With 5,000 clients on one core, adding a column, an index or a table delayed no commit by over 0.3 s. A new rule that reached every client held them for 1.1 to 2.3 s.
- **Wrong guess.** We took a catalog row's `xmin` as the sign that a column had been rewritten. It misses a column that is added and retyped in one transaction, and `VACUUM FULL` changes it. ([220](0220-migrations-through-the-log.md), [422](0422-what-a-held-group-costs.md))

### 3. Nodes do not wait for the log to store a change

- **Problem.** The log, NATS JetStream, takes 4 to 9 s to elect a leader. If nodes get a change only once it is stored, one server's death stalls every client.
- **Options.** Deliver after the log's acknowledgement, or at once, beside it. We built both. The acknowledgement protects nothing, because the commit is already safe in Postgres.
- **Numbers.** When the log's leader was killed, the stall was 6.6 s the first way, and 8 to 18 ms the second.
- **Wrong guess.** In the losing runs, delay stayed high long after the election, which looked like the log's fault. Our own reader was fetching one message at a time, and the winning design had the same flaw, hidden. ([020](0020-delivery-beside-the-stream.md))

### 4. A second tailer reads along, and speaks when the first is late

- **Problem.** When the tailer died, clients waited 1.5 to 3.7 s, since Postgres must first give up on it and then decode the WAL again.
- **Options.** One tailer; a second that always sends; or a second that sends only after 250 ms of silence. We ran all three. The one that always sends hides a death best, but we reasoned that it would double the traffic just when the log is overloaded.
- **Numbers.** A frozen tailer stalled nodes for 2 s with one, 0.26 s with a second that waits, and 0.03 s with one that does not. The second costs 0.24 cores in all.
- **Wrong guess.** We had ruled a second tailer out, for fear that its slot would keep WAL. A temporary copy of the slot goes with its connection, and cannot. ([200](0200-hiding-one-death.md))

## Keeping rows on a node

### 5. A row is encoded once

- **Problem.** If the copy, the views and the socket each had a format, every row would be converted and cached several times on its way.
- **Options.** JSON; bytes that sort as the values do, which lose the scale of `1.50`; or plain length-prefixed cells. We chose cells, so a patch is made by appending stored bytes.
- **Numbers.** A patch of 700 rows took 41 µs to make from cells and 1,082 µs as JSON, and was a third smaller.
- **Wrong guess.** We meant to skip an update whose 32-bit hash was unchanged. At our rate, that would have lost a real update about every three hours. ([001](0001-one-row-encoding.md), [040](0040-sockets.md))

### 6. We wrote our own store

- **Problem.** Opening a query is a node's main cost, and we could afford 0.3 ms for it. A typical one took 1.7 ms in Pebble, 1.3 ms in SQLite and 0.6 ms in bbolt.
- **Options.** Pebble, or sorted files that never change, mapped into memory, whose index entries point straight at their rows. We built both. The copy can be rebuilt, so it needs no write-ahead log.
- **Numbers.** On 50 million rows, a typical read took about 190 µs against Pebble's 2,300. It costs a fifth more disk, and the speed needs the files to fit in memory.
- **Wrong guess.** We reckoned 150 ns for a miss in the processor's cache. It is 200 to 400 on these machines, so we missed our aim of 100 µs for that read. ([030](0030-mapped-runs-against-pebble.md), [032](0032-cache-misses.md))

### 7. A deleted row is marked where it lies

- **Problem.** People change what they are looking at, so deletes pile up at the top of the lists that are read most. With tombstones, each scan walks over all of them.
- **Options.** Tombstones; a lookup for each entry; bitmaps copied on write; or bitmaps changed in place, with a short undo chain for readers. We built only the last.
- **Numbers.** After five minutes' worth of changes, Pebble's read of a busy list went from 1.1 to 3.7 ms. Ours was between 0.11 and 0.15 ms through three hours' worth.
- **Wrong guess.** We thought that unmapping an old file in the background could not delay anything. Go's wrapper holds one lock for mapping and unmapping, which stalled the node for 0.8 s. ([031](0031-death-marks.md))

## Running queries

### 8. A view is repaired from a snapshot, not fed one change at a time

- **Problem.** The classic design pushes each change through operators that read a half-changed database. Each pair of operator and change is then a case of its own, and a source of bugs.
- **Options.** That design; running a row's whole subtree again; sharing subqueries in a graph; or marking what a commit touches, and repairing that from one snapshot. We built only the last. Opening a view is then the same code as refilling it.
- **Numbers.** It was sized for 200,000 views on a node, with 1,000 opened each second. A commit costs 7 to 8 µs whether 22 other views are open or 200,000.
- **Wrong guess.** We first kept one slot for each key, and changed it in place. Naming a row by its contents removed three special cases, since an update is then one row lost and another gained. ([002](0002-views-as-windows.md))
- **Since then.** The code was rebuilt as three operators behind one contract, and views are repaired on any core. They still read only snapshots.

### 9. Users share a view, although their rules differ

- **Problem.** Every read rule names the user, so a board that a thousand people watch would be a thousand views.
- **Options.** A fact that holds for a whole query, such as "I am a member of this project", is looked up apart, and picks a shared view. For rules that differ by row, we weighed filtering a shared list for each user,
  and chose to run the query once for a user whom no row mentions.
- **Numbers.** A thousand members of a board make one view. On a helpdesk with rules for each row, updates of views fell from 48,000 to 7,300 a second, and cores from 2.1 to 1.2.
- **Wrong guess.** The first version gained nothing, because nearly everyone had some one ticket shared with them. And one relation such as "seen by me" still gave its user the whole list again. ([004](0004-rules-and-sharing.md), [180](0180-common-views.md))
- **Since then.** Such a relation runs as a small view of its own, beside the shared list. That alone was not enough, so both ways of sharing are in use. ([581](0581-shared-parts-and-common-views.md))

### 10. Plans race, because averages mislead

- **Problem.** The best index for a query depends on its constants. One tenant can be a thousand times another, and Postgres's statistics describe the average.
- **Options.** Copy those statistics; ask the app for hints; or try each candidate plan in turn, and remember the cheapest. We chose to try.
- **Numbers.** Each plan may read 1,024 rows, then four times as many, until one finishes. The entry measures no alternative.
- **Wrong guess.** We meant to build partial indexes whole, since a wider index is always correct. Finding ten incidents then walked through a giant tenant, for each client. ([003](0003-plans-without-statistics.md), [390](0390-three-workloads-from-the-format.md))
- **Since then.** Replaced. Only the top of a query could race, so a subquery could read hundreds of times too much. Every operator now chooses by counts from the copy, and the node builds missing indexes. ([583](0583-plans-by-cost-and-our-own-indexes.md))

### 11. Text is ordered by a small collation that we ship

- **Problem.** A node sends only the first rows of a list, so nodes and clients must agree on every pair of strings. No two libraries do: ICU 60 and 78 disagree on 61 of 41,511 names.
- **Options.** The node sends sort keys, or both sides carry one small table. We measured the keys, and built the table, because a pending write has no key.
- **Numbers.** Keys would have nearly tripled the bytes of a sorted column. The table adds 3 KB to the client, and places 99.97% of names as ICU does.
- **Wrong guess.** We assumed that Chinese characters are in order by code point, and meant to make the order an option of each query. As a property of the column, it changed no operator. ([503](0503-text-in-human-order.md))

### 12. One scheduler, in the place of thirty limits

- **Problem.** Each way of overloading a node had its own limit, set on one schema. On other apps they refused honest users while cores were idle: 102 times in one run of a minute.
- **Options.** Strict priorities; goroutines for each user; or one queue, in which a user who has just had much work done comes later. We built only the last, and ran six variants of its rules under attack.
- **Numbers.** Five workloads now run with no refusal. Under attack, honest clients get commits within 0.4 s at p99, but an honest user with costly views can wait over 10 s.
- **Wrong guess.** We gave each user a hundredth of a core. Two hundred attackers were then entitled to two cores, and honest first loads took 9 s. ([580](0580-one-scheduler.md), [582](0582-route-first-and-immutable-sets.md))
- **The price.** On Tallyboard the rebuilt engine was at first much slower than the last, and took nearly twice the memory ([585](0585-what-the-new-engine-costs.md)). Most of that was garbage collection and cache misses. We have won back part of it, but not all.
  ([586](0586-the-stalls-were-garbage-collection.md), [587](0587-frozen-views.md), [588](0588-a-patch-that-reads-only-what-changed.md), [589](0589-less-garbage.md))

## Serving clients

### 13. An idle socket has no goroutine

- **Problem.** A node holds some 15,000 sockets, nearly all idle, and each one's memory counts.
- **Options.** A goroutine for each socket, or epoll with a goroutine only while there is input. We built both.
- **Numbers.** With epoll, a socket takes 2.8 KB in place of 7.2, and a garbage collection 46 ms in place of 103.
- **Wrong guess.** We expected epoll to make each message slower. It was faster: 76 µs against 107. ([040](0040-sockets.md))

### 14. A node finds out how fast its link is

- **Problem.** The first run on separate machines collapsed, and dropped 118,026 connections in 90 s. The nodes were well, but their machines were dropping packets. TCP cannot find that limit when each socket has one frame in flight.
- **Options.** A fixed rate; slowing down when the interface drops packets, which is too late; or watching how soon a few writes are acknowledged. We ran all three, in that order.
- **Numbers.** Five equal VMs settled at 60,000 to 150,000 writes a second, and each changed by half within a minute. With the last option they dropped no packets.
- **Wrong guess.** We had calculated a safe rate from a benchmark. It was both too fast and too slow: no fixed rate is right. ([120](0120-the-link-overflows.md), [210](0210-a-pace-that-listens-for-the-queue.md))

### 15. A node runs on as few cores as it can

- **Problem.** The profile was flat. Then one run used half the processor time, by accident, because other programs had been let onto its cores.
- **Options.** Remove hand-overs between goroutines by hand; tell operators to set `GOMAXPROCS`; or change that number as work comes. We tried the first, and chose the last.
- **Numbers.** The same load took 1.05, 0.90 and 0.75 cores when Go could use three, two and one. Changing the number as needed saves 14%, and costs 2 ms at the median.
- **Wrong guess.** We believed the profiler, which charged 12% to the scheduler. Waking a core moves work onto cold caches, and that shows as everything being slower. ([172](0172-fewer-cores.md))

### 16. What a client holds is recorded after it is sent

- **Problem.** When a node dies, another must know what each of its clients has, so as to send only the difference.
- **Options.** Store a record before each patch; store one now and then, and let the client make up the difference; or keep none. We built all three, and chose the second.
- **Numbers.** Storing first took 2.8 cores where the second took 0.6. With no records, clients uploaded twice as much after a crash, and recovered as fast.
- **Wrong guess.** We expected Postgres to give way first, and it was the node. We also expected a record to save far more than its 6 KB of upload. ([140](0140-records-behind-the-patches.md), [141](0141-what-a-record-is-worth.md))

### 17. A returning client is resumed by what its rows contain

- **Problem.** A client came back with its version, and was sent what had changed since. But a restored Postgres uses the same versions again, which gave 88 wrong patches in one run. And after a lost slot, 77 to 98% of each replica was sent again.
- **Options.** Versions are now trusted only within one run of the Postgres server. Otherwise the client describes its rows: by a tree of hashes, a Bloom filter, or a sorted list of short hashes. We built only the last, which needs one message.
- **Numbers.** The list takes 34 bits a row, where a Bloom filter would need 46. In the test of a fresh copy, one row is sent in place of 99.
- **Wrong guess.** We had relied on Postgres's system id and timeline to show a restore. Neither changes when a disk is put back. ([510](0510-resuming-by-content.md))

### 18. A dead machine's clients must not drown the living

- **Problem.** The first silent death of one machine in five left 11,000 of 200,000 clients served. Handshakes overflowed the survivors' links, so their own clients gave up and joined the storm.
- **Options.** We tried, in turn: accepting connections only as fast as the link has room, opening more queries at once, and sending arrivals on to nodes with shorter queues. All three stayed.
- **Numbers.** Recovery went from 166 s to 74, then to about 20, and in the end to between 10 and 12 s.
- **Wrong guess.** We sent the crowd to the dead: a dead node's last report showed no queue at all, so it looked the best. That cost 6 s. ([121](0121-a-dead-machine-took-the-rest-with-it.md), [341](0341-steering-arrivals.md))

### 19. A write is one round trip, and nobody answers it

- **Problem.** A write claims its id, checks its rule, changes rows and checks again. Done plainly, that is five round trips with rows locked throughout.
- **Options.** Those round trips, or one pipeline in which each check raises an error in Postgres. We ran both. Either way, the client learns the outcome from the log, in the same patch as the write's effects.
- **Numbers.** One update took 165 to 204 µs, in place of 254 to 273.
- **Wrong guess.** We expected to save four fifths, and saved about a quarter. The better reason was that a frozen node can no longer hold locks. ([050](0050-a-write-in-one-round-trip.md))

### 20. Browser tabs share storage, not messages

- **Problem.** Any tab can die between any two statements, with a write half announced or a patch half passed on.
- **Options.** The leading tab sends patches to the others, which needs acknowledgements; a SharedWorker; or each tab shows only what it has read back from IndexedDB. We built only the last.
- **Numbers.** Storing a patch before showing it costs about 2 ms.
- **Wrong guess.** We took a message between tabs for something that can be late, but not lost. A tab that was stopped in the debugger woke, and never caught up. ([091](0091-storage-is-what-tabs-share.md))

## Safety

### 21. A hidden row must not decide whether a query is refused

- **Problem.** No hidden row is sent, but a query was refused if it took too much work, and work was done on hidden rows too. A user could build a query that is refused only if a guess is right.
- **Options.** Add noise; punish refusals; or look at no unindexed column until the row is known to be readable. We built the last, and test it with two databases that differ only in their hidden rows.
- **Numbers.** Before, 12 of 12 right guesses were refused, and no wrong one. After, the two are alike, in time too. Keeping views current costs up to a fifth more work, and some searches over ten times as much.
- **Wrong guess.** We had believed that plain rules were safe. The test found a difference in 288 of its first 1,000 cases. ([114](0114-a-budget-is-a-side-channel.md), [410](0410-a-hidden-value-steers-nothing.md))
- **Since then.** Replaced by something simpler: no query is refused for its work, and a budget counts only the rows that the user is sent. Time can still tell. ([536](0536-twin-databases.md))

### 22. An app declares its queries

- **Problem.** Indexed columns could still be guessed. An ordinary user read another tenant's reset token in 9 s.
- **Options.** A list of exact texts; asking the app's backend, as Zero does; sending a name that the node expands; or sending the query, and matching it against templates. We built only the last, with which an old version of an app keeps working.
- **Numbers.** One template replaces 192 exact texts for a screen with six filters and three orders. Checking a query takes 250 ns.
- **Wrong guess.** We expected declarations alone to end guessing. A declared range or cursor still lets a user aim at hidden rows. ([534](0534-declared-queries.md), [536](0536-twin-databases.md))

### 23. Columns that rules depend on are protected by default

- **Problem.** One write rule covered every column. Under our own README's pattern, a user could set their `is_admin`.
- **Options.** Demand a list of columns for every table; drop forbidden columns silently; or, without a list, protect each column that a rule or a key depends on. We chose the last, and `levada doctor` asks for the list.
- **Numbers.** There are none: this was settled by attacks, not by speed.
- **Wrong guess.** The first design had three holes. In one, a migration that renamed `is_admin` broke the rule that read it, and with that the column's protection. ([530](0530-write-rules-for-each-verb.md))

## Knowing that it is right

### 24. Random tests and a checker take Postgres as the judge

- **Problem.** The engine and our client share ideas and some code, so their agreeing proves little. And there are too many combinations to test by hand.
- **Options.** We built two judges. Random cases run in a simulation, against a naive reference and against Postgres. Real runs under faults are recorded, and a checker that was written from the documents alone compares them with SQL.
- **Numbers.** 200,000 random cases found no bug. So we broke the engine in 25 ways, and the random test caught 24 of them within 6,000 cases.
- **Wrong guess.** We expected dozens of bugs in an engine that had never run. Breaking it showed what was weak in the test instead: at first, only 29% of the answers had any row. ([062](0062-the-random-test.md), [080](0080-checker.md))

### 25. We plant bugs to test the tests

- **Problem.** An outside trial planted bugs in the server, and our load runner said that no answer was wrong. Nearly all of its clients kept only hashes, and its short runs never took the rare paths.
- **Options.** Full clients everywhere cost too much, and longer runs only make a rare path likelier. So any client may be drawn for a comparison with SQL, every replaced row is checked against Postgres's commits, and the lab forces the rare paths.
- **Numbers.** With those checks off, a bug that withheld comments from 1% of the clients was never caught, and one that applied a write twice never even ran. With them, all 29 planted bugs are caught on three new seeds.
- **Wrong guess.** We thought that sampling would do for stale rows. It saw 5 to 11 of about 300. ([520](0520-seeing-a-wrong-row-on-any-client.md), [521](0521-drills.md), [522](0522-planting-bugs-through-an-overlay.md))

## Mutators

### 26. A mutator runs on the app's backend, in a transaction that we keep

- **Problem.** Some writes must read before they write, with the app's own code. That code runs outside the node, and a request to it may be sent twice.
- **Options.** The mutator's transaction first claims the write's id in the ledger, so it commits at most once. The app's ORM could open that transaction, or our handler could keep it and lend the ORM a pool. We chose the second, so that the handler sees every statement.
- **Numbers.** Sixteen clients made 1,600 increments of one row. `READ COMMITTED` kept 98 of them, and `SERIALIZABLE` ran even unrelated writes 3.4 times each. So the default was `REPEATABLE READ`, until decision 35.
- **Wrong guess.** We ruled out savepoints for an ORM's own transactions, since one's rollback can undo another's work. They became safe once the handler tracked whose statements ran in each. ([096](0096-mutators-on-the-backend.md), [560](0560-an-orm-inside-a-mutator.md), [911](0911-an-orms-transaction-is-a-savepoint.md))
- **The price.** An old snapshot [sees a rewritten table as empty](bugs/H1-mutator-sees-a-rewritten-table-empty.md), so each mutator also searches the catalog for migrations. That more than doubles its cost in Postgres.

## Not guessing

Fixing bugs one at a time kept making new ones ([850](0850-a-third-round-of-testers.md)). Most came from a few places where Levada inferred something that it could not know. These decisions each replace one such guess.

### 27. Commits wait for the standbys, and the operator names those

- **Problem.** Postgres streams a commit before its standbys have it, so a failover could take back a write that was reported saved.
- **Options.** Wait only for synchronous standbys; infer from Postgres's statistics which servers are standbys; or ask the operator about each replica. We built all three, in that order. Postgres cannot know which replica would be promoted.
- **Numbers.** Waiting for a synchronous standby on loopback added 2 ms at the median. Under inference, a read replica that was stopped for 10 s stopped all sync for as long.
- **Wrong guess.** We thought that we could tell when two connections were one server. Every rule either forgot a real standby or waited for a ghost. ([013](0013-waiting-for-the-standby.md), [U15](bugs/U15-failover-took-back-a-saved-write.md), [920](0920-the-operator-names-the-standbys.md))

### 28. A column is synced only if it is named

- **Problem.** A migration added a column of reset tokens, and 1.5 s later one user's device held another's token.
- **Options.** Hold a new column until the next apply; keep the decision only in Postgres; or list the columns in the configuration. We built the last, because every deploy applies, and a new database must know the decision too.
- **Numbers.** No unnamed column reached a device under 15 faults. With the old default planted, the same check saw one 5,630 times.
- **Wrong guess.** We expected the code to shrink, since one list of admitted columns replaced four of withheld ones. It grew by 520 lines. ([915](0915-a-column-is-synced-only-if-named.md))

### 29. A value that Postgres has yet to make is undefined

- **Problem.** A pending row showed made-up values for its defaults. An app that saved the whole row then overwrote the real ones.
- **Options.** We first marked such rows, and left out a field that still had its made-up value. That failed for copies, and for users who chose that value. Now the row lacks the column, and its type says so.
- **Numbers.** All eight tests of those bugs passed with no further code. The demo app had eight compile errors.
- **Wrong guess.** Hiding the value in the row was not enough: it also leaked through relations, aggregates and cursors. ([910](0910-a-value-that-is-yet-to-be-made-is-undefined.md))

### 30. A device's queue has one home

- **Problem.** When storage failed, a tab sent the stored writes from memory and repaired the disk later. Each way for the two to differ was a bug.
- **Options.** Pause whenever storage fails, with a reserve of space to delete; or report an outcome only once the device has deleted that write. We tried the first in real browsers, and built the second.
- **Numbers.** In three of five kinds of full storage, deleting a reserve made no room. The client grew by 2 KB, which [we later won back](0959-the-queue-under-random-faults.md).
- **Wrong guess.** We expected less code, and got about 500 lines more. ([905](0905-a-queue-has-one-home.md))

### 31. The operator says when a restore has ended

- **Problem.** Postgres says neither that the restore of a dump has begun nor that it has ended. We guessed from sessions' names, the spelling of statements and pauses, and five bugs were wrong guesses.
- **Options.** Add further signs; or store the identities of the database and its tables, which a restore changes. We chose the second. While they differ, writes wait for `levada resume`.
- **Numbers.** Checking every table in each write cost up to a third of the row writes a second. Checking only a write's own tables costs under a tenth. Twenty clients wrote through four kinds of restore, and no write was rejected.
- **Wrong guess.** We thought that writes which wait cannot be lost. They waited, and then ended as `unknown` when their clients' ids expired. We also took every dropped table for a restore, so an ordinary migration stalled all writes. ([900](0900-seal-the-identity.md), [901](0901-move-the-sequences-on.md), [965](0965-trying-the-seal.md))

### 32. No refusal is final

- **Problem.** A node cannot tell a forged token from one whose key is published late. Yet a refused client stopped until a reload, and so did a query that came a minute before its migration.
- **Options.** Retry only some refusals; retry for some minutes; have the node keep refused queries and wake them; or have clients always retry, at a bounded rate. We built the last, since any time limit guesses at how long an operator takes.
- **Numbers.** 3,000 clients had tokens whose key was 25 s late. All their writes were saved within 9 s of its arrival.
- **Wrong guess.** We took retries to be cheap. With 31 queries over their budget, a user's other queries waited up to 885 ms at p99. A delay that grows with their number made that 217 ms. ([970](0970-no-refusal-is-final.md), [972](0972-refusals-and-settings-on-trial.md))

### 33. A write asks whether Postgres has what its device saw

- **Problem.** After a restore, a queued write could reach a new row that had a lost row's id. We inspected the ids and keys in each write, and each better inspection left a narrower bug: 22 were open at once.
- **Options.** Keep refining that; record deliveries afterwards, which makes a crash look like a restore; or commit a record, the *fence*, before each delivery. We chose the last. A write whose device saw something that the database lacks is *held* for a person, whatever its values.
- **Numbers.** The fence adds 0.7 ms to the median on a fast disk, and 6 ms on one that takes 2 ms to flush. It replaced about 2,800 lines.
- **Wrong guess.** We expected a slow disk to cost one more flush. Under load it costs nearly three. ([2000](2000-a-fence-before-each-delivery.md), [2020](2020-postgres-holds-a-write-inside-its-claim.md), [2040](2040-the-operator-says-when-a-restore-begins.md), [2202](2202-a-model-of-held-writes.md))

### 34. A mutator's connection has one owner

- **Problem.** We imitated a pool of connections on a single one, from SQL text and stack traces. Parts of one mutator could lose each other's updates, or wait for themselves.
- **Choice.** An ORM's transaction is a savepoint that owns the connection until it ends. Whatever its callback calls is inside it, and all else waits. ([2090](2090-a-mutators-connection-has-one-owner.md))

### 35. The app chooses its isolation, and names its new rows

- **Problem.** The handler guessed from a mutator's SQL which level it needed, and matched the device's new rows with the backend's by similarity.
- **Choice.** No level is right for every mutator, so a backend must name one. A new row has a label. ([2091](2091-the-app-chooses-its-isolation.md), [2130](2130-a-new-row-has-a-label.md))

### 36. A pending row shows only what was given

- **Problem.** A guessed default looks like a chosen value, so an app could save it after the default had changed. A sum over a generated column could be wrong, and marked `complete`.
- **Wrong guess.** We hoped to keep showing constant defaults, and to have each write name those that it had seen. A form can outlive the guess, and a value can be copied to another column. ([2131](2131-a-pending-row-shows-only-what-was-given.md), [2200](2200-an-unknown-value-makes-an-answer-partial.md))

### 37. One client for each provider, and one store for each user

- **Problem.** Hooks followed whichever client was current, so a cleanup could write as the next user. A logout searched for the user's databases by name and address.
- **Choice.** A provider makes one client and closes it after its children. A user's data is one database, and a logout is one deletion. ([2110](2110-one-store-for-each-user.md), [2111](2111-a-provider-owns-one-client.md))

## Crowds, bulk jobs and totals

### 38. Only committed transactions are read, and they are passed on as they come

- **Problem.** Every later commit waits behind a large one. We once streamed open transactions to hide that, but Postgres itself can lose rows that way ([1300](1300-reading-only-committed-transactions.md)).
- **Choice.** The tailer passes on each part of a committed transaction at once, and nodes apply the parts on all cores. Clients see nothing before the last part. If that never comes, a node goes back to what it had saved.
- **Numbers.** Behind one update of a million rows, other clients waited 6 to 7 s in place of 16 to 18. More memory for decoding took five million unsynced rows from 8 s to 0.7.
- **Wrong guess.** We undid a commit after 2 s without a part. Postgres is silent for that long while it passes over rows that are not synced. ([2500](2500-a-large-commit-is-passed-on-as-it-comes.md), [2520](2520-applying-a-large-commit.md), [2541](2541-no-round-waits-for-a-large-change.md))

### 39. A crowd gets the cores

- **Problem.** A dead node's clients come back as fast as the survivor has cores to spare, and its own clients used most of them.
- **Choice.** While a crowd waits, connected clients get their changes up to 500 ms late, and garbage is collected later. A client keeps its place in the queue, and does not dial again.
- **Numbers.** Recovery went from 9 to 11 s to about 6.5, against a bound of 3. The other clients' p99 doubled meanwhile.
- **Wrong guess.** The first version gained nothing on a slower machine. The collection that it had put off fell on the crowd's last clients. ([2561](2561-crowd-mode.md), [2570](2570-the-crowd-and-bulk-jobs-on-an-idle-machine.md))

### 40. Totals that differ for each user share their subtotals

- **Problem.** Under a rule such as "its project is open, or I am a member", each user had a private count, which kept the key of every row.
- **Options.** Give each user a list of readable projects; or keep one shared subtotal for each kind of access, and add up those that a user has. We ran both, and chose the second.
- **Numbers.** On an app of dashboards, a client took 84 KB in place of 1,853. The list of projects took 434, and was no quicker than before. ([2640](2640-subtotals.md))

### 41. A node may assert a list

- **Problem.** A device works out each answer from its own rows. To prove "the 20 newest jobs without an invoice", it was sent an invoice for each job passed over: 48,040 rows.
- **Choice.** The node sends the listed rows' keys in the place of that proof. The device can still judge those rows under its pending writes, and says `partial` where it cannot tell. That list now takes 40 rows.
- **The price.** A list that passes over few rows costs about 5% more. ([2620](2620-a-node-asserts-a-list.md), [2622](2622-an-order-by-a-relation.md))

## The target, HTTP and reports

### 42. Measure the whole system before choosing what to speed up

- **Problem.** We had tuned the node on one machine, where Postgres has cores to spare and no link is full.
- **Choice.** Every node times each step of a commit, and every machine says what its cores did. On five machines, the largest wait was in no node: Levada's own writes filled Postgres, at 3.5 ms each, and the fence queued behind them.
- **What followed.** Writes now wait a little for each other and share a transaction, at 1.5 ms each. Nodes also stopped flooding a slow Postgres with logins.
- **Wrong guess.** We read idle cores in a recovery as waiting. They were the seconds after a machine had finished. ([2680](2680-where-the-time-goes.md), [2681](2681-the-target-with-placement-and-spares.md), [2762](2762-a-flood-of-logins.md), [2763](2763-what-a-lone-write-costs.md))

### 43. Clients that share rows go to the same two nodes

- **Problem.** With clients at random, every node kept every project's views current.
- **Choice.** A user's *circles* are the values by which the read rules grant rows, such as a project. Nodes count them, cut them into pieces of a few hundred users, and give each piece two nodes on two machines. It is only a hint.
- **Numbers.** Memory fell from 107 to 75 KB a client, and hydration by three fifths.
- **Wrong guess.** We expected a fifth more clients a core. A new client's second handshake took all of that. ([2700](2700-placement.md))

### 44. A spare socket announces a death

- **Problem.** A silent machine's clients took up to 5 s to notice, and then all shook hands at once. The heartbeats by which they noticed were a quarter of all frames.
- **Choice.** Each client keeps an idle socket to a node on another machine. Nodes watch each other, and an alarm only starts a race between the two sockets, so a false one moves nobody.
- **The price.** Twice the open files, and a further handshake. It saves no cores, and loading the crowd's views is still the limit. ([2720](2720-a-spare-socket-that-watches.md), [2741](2741-what-is-left-in-a-node.md))

### 45. After a lost slot, the WAL says where to look

- **Problem.** A node read every key of every table to find a few seconds' changes: 26 s for 50 million rows.
- **Choice.** It reads the gap's WAL as a standby would, but only for the pages and keys that it names. SQL then says what is there. An upgrade is treated as a lost slot, so the copies stay.
- **Wrong guess.** Our proof had a hole, which an outside check found: after a rewrite of the table, an aborted delete could remove a row. ([2760](2760-a-repair-costs-what-changed.md), [2761](2761-an-upgrade-is-a-lost-slot.md), [2870](2870-an-outside-check-of-repairs-shared-writes-and-spares.md))

### 46. HTTP reuses the socket's code

- **Problem.** Some networks refuse WebSockets, and a script had nothing to call.
- **Choice.** The fallback carries a socket's own bytes in numbered requests. A plain read runs the Go client inside the node. So rules, budgets and sessions are written once.
- **The price.** A read of 10,000 rows takes 44 ms of a core, where a socket takes 13. ([2800](2800-a-socket-made-of-requests.md), [2801](2801-plain-requests-and-their-keys.md))

### 47. An expression is a column, and a total is part of a rank

- **Problem.** Revenue by month, and the top ten customers, could not be asked.
- **Choice.** A computed column is treated like any other by filters, orders, groups and indexes. Only Postgres's time zone data counts, and nodes send it to devices as a row. A list that totals order is one that the node asserts.
- **The price.** The node keeps a total for every candidate of such a list. ([2820](2820-computed-columns.md), [2821](2821-whose-time-zones.md), [2841](2841-a-list-is-chosen-by-totals.md))

## Full machines, phones and apps in the field

### 48. A full machine gets fewer threads, and no more work

- **Problem.** On the target, a little more load fed itself. Nodes handed clients to others that were just as full, and took more threads for waits that only the machine's own queue caused.
- **Choice.** A node looks at how busy its whole machine is. On a full one it keeps few threads and delays changes longer. It hands clients only to a node that has time, and a slow node takes no arrivals.
- **Numbers.** 8% more clients a core on one machine. The price is that a busy node on a full cluster keeps its clients for longer than promise 34 allows.
- **Wrong guess.** We sent workers away from the engine's lock, and measured a gain that came from something else. It halved a large node's opens. ([2900](2900-moving-clients-makes-no-time.md), [2902](2902-a-slow-machine.md), [2920](2920-a-node-on-a-full-machine.md))

### 49. A crowd loads a dozen clients at a time

- **Problem.** With 96 loads taking turns, each client's data had left the processor's cache before its next step.
- **Numbers.** A resume costs 18% less. A further turn is given only while the engine runs short of work.
- **Wrong guess.** We first had the scheduler end one load before the next, which gained 3%. ([2901](2901-few-loads-at-once.md))

### 50. A view looks for its own rows among a job's updates

- **Problem.** A nightly job's 14,000 updates were paired with every view on their routes, though most moved no row.
- **Choice.** The route only marks the view, which then looks up its few rows. Views that thousands share are repaired first.
- **Wrong guess.** A small shortcut beside it skipped a test of the old row, and left a row in a search's list. The random cases found that. ([2940](2940-the-order-of-a-burst.md))

### 51. Dart and Kotlin run the Go client

- **Problem.** Each further client would repeat 13,000 lines, and their bugs.
- **Choice.** Five C functions pass JSON to the Go client, which stores only what changed in SQLite. The one callback says that there is news, so no app's code runs on Go's threads.
- **The price.** The library has 12 MB, and keeps the replica in memory. A mutator's guess cannot read. ([2960](2960-the-go-client-behind-five-functions.md), [2961](2961-a-large-replica-on-a-device.md), [2970](2970-thin-packages-for-dart-and-kotlin.md))

### 52. Only a person can say that a query is unused

- **Problem.** Editing a declared query blanked older apps. Sockets, counters and records can prove that a query is used, but none can prove that it is not.
- **Choice.** `levada apply` asks for a date. A renamed column keeps its former names, and a write is held if its name has passed to another column.
- **Nothing tells an app's age,** so a name that passes to another column waits for the operator's word. ([3100](3100-when-a-name-passes-on-ask.md), [2980](2980-a-person-says-how-long-a-query-is-kept.md), [2981](2981-a-former-name-stands-for-its-column.md), [3012](3012-releases-tried-from-the-manual.md))

### 53. A safe mutator runs the node's own statements

- **Problem.** Mutators were trusted, so apps wrote each permission twice. The rules' meaning is thousands of lines of Go, and a copy in TypeScript would differ.
- **Choice.** The node compiles the SQL of each kind of operation, with holes for values. The backend runs that, and judges nothing.
- **Wrong guess.** A nested transaction reset the settings in which the rules noted what to check again, so a ban could be missed. ([2991](2991-a-mutator-runs-the-nodes-statements.md), [3013](3013-a-safe-mutator-under-test.md))

### 54. A condition is an operation, and a photo's write waits beside the queue

- **Problem.** A stale offline write could reopen an invoiced job, and a write could not carry a photo.
- **Choice.** A condition is a fifth verb, because an older node would ignore a new field and run the bare update. A write that names a file waits on a shelf, and joins the queue in the transaction that marks its upload.
- **Wrong guess.** An edit on top of a doomed edit passed its condition, and lost updates. ([2990](2990-a-condition-is-an-operation.md), [3000](3000-a-write-waits-on-a-shelf.md), [3011](3011-a-trial-of-files-and-conditions.md))

### 55. The manual has the ordinary jobs, and a specification the rare cases

- **Problem.** The manual had 68,000 words. Nearly every sentence was a fact, so little could be cut.
- **Choice.** About 21,000 words moved, unchanged, to `spec/` and to the pages of the lab and the node. Each is linked from where a reader would meet it.
- **The price.** The project has no fewer words, and a rare case is one more click away.

## Glossary

The older entries use words of their own, most of which the code has since given up for the field's usual ones. [The architecture](../docs/architecture.md) has today's.

**What was measured**

| word | meaning |
|---|---|
| the target | 200,000 clients with 20 queries each, 50 million rows and 3,000 commits a second, on five 8-core machines |
| the slice | one node's share of the target: 13,333 clients, with all the rows and commits, on 3 cores |
| the small install | one process on 2 cores, with 5,000 clients |
| bound; aim; miss | a figure that a run must meet; a better one that we hoped for; a bound that was not met, or an update that never arrived |
| the baseline | the first commit that did the whole job, `abc3e2b`. Entry 105 calls it a tag, but there is only the commit. |
| Tallyboard; Quaydesk, or the awkward workload | a made-up project tracker; a made-up helpdesk whose rules differ for each row and user |
| Huddle, Plaza, Orbit, Gavel, Curio and the like | further workloads, written to be thrown away |
| hot row | a row that most clients watch |
| open; settle; first load | the time from opening a query to its complete answer; from sending a write to its outcome; from connecting to all answers |
| the lab; the checker; violation | our load generator; the program that compares what clients got with SQL; a broken promise that it found |
| full client; thin client; guest | a lab client that keeps its rows and is checked; one that keeps only hashes; a TypeScript client in a lab run |
| hostile; lurking; bomb | a client that attacks; one whose queries are cheap to open and costly to keep; such a query |
| soak | a long run of every fault |
| a reading; a last check | a review of the code by someone who had not written it; an independent test of the promises |
| a no | a rejection of a write, a refusal of a query, or a resync |
| trap 18, and so on | an item in a list of mistakes that other sync engines have made, which we kept while building |

**Postgres and the log**

| word | meaning |
|---|---|
| epoch; to mint one | one unbroken history of the database; to begin one |
| version | a commit's position in the WAL |
| the stream; batch; pulse | JetStream's stored log, or Postgres's replication stream; some commits sent as one message; the tailer's heartbeat |
| note; shape of a table | the row that an event trigger writes about a migration; a table's columns, keys and indexes |
| fill; twin | a backfill of a table or a column; the shadow table that it fills. In entries on security, a twin is a second database that differs only in hidden rows. |
| to vouch | to confirm from the catalog that no migration came before some commits. Of a heartbeat: to tell a client that it is current. |
| lookout; keeper | the DDL poller; the reconciler that keeps the publication as configured |

**The copy and the views**

| word | meaning |
|---|---|
| copy; run; recent; death mark | a node's rows; one of its sorted files; its memtable; the bit that says that an entry was deleted |
| tick | one step of a node to a later version, with one or more commits |
| arena; slab | memory that is managed by hand; one block of it |
| opening; parcel | hydration, which is a view's first run; its result |
| window; shelf; spare rows | an operator's sorted rows for one parent row; the part of a long list that a tick skips; rows kept past a limit |
| evidence | rows that a client is sent so that it can decide an `exists` by itself |
| form; shape of a query; recipe | a canonical query; its plan's key; a generic plan |
| root; race | a candidate plan; the adaptive choice among them |
| driver; nudge, anchor | the driving side of a semi-join; routing a child row's change by way of its parent |
| route; crowd | an entry in the predicate index, which finds the views that a change touches; a range index of such entries. A crowd is also a mass of arriving clients. |
| gate | a fact in a rule that holds for a whole query, such as "is a member of project 7" |
| common view; personal view | one that is run for a user whom no row mentions; one that is run for one user |
| seat; mentions; blind | a subscriber; depends on the user; not materialised |
| private column; discreet | a column that is in no key, rule or index; leakproof |

**Clients and load**

| word | meaning |
|---|---|
| group; record; ledger | one user's tabs on one device; the durable note of what a group holds; the table of each client's last write id |
| hub, loop; crew | a shard of a node's views and groups, and its goroutine; the set of them |
| held; frozen; still | of a group, kept at its version until its views are ready; pinned there; a snapshot of a view |
| era; face; Former | a schema version; the schema that clients see; an adapter to an old schema |
| scout; usher; lingering | a pre-warming of a group's next views; the migrator; still on the old schema |
| debt; stands out; debtor; set aside | a user's usage; over the soft quota; over the hard quota; of a view, stopped to be opened again |
| stranger; hello; beat | an unauthenticated connection; the handshake's first message; a heartbeat |
| pace; lane; burst | the rate at which a node sends frames; a priority queue of sockets; one change for very many clients |
| gap; hold | in earlier entries, the least time between two patches to a client; a delay that lets changes share a frame |
| steering; shedding; hand-over | sending an arriving client to another node; moving connected clients; one such move |
| storm; the line | many clients reconnecting at once; their queue at a node |
| guess | a client's optimistic result of a write, or an attacker's try at a hidden value |

## All entries

Keep this list in the order of its numbers. The notes in [bugs](bugs/) are not listed, and are named by their bugs' IDs. Each tells how one bug showed, what caused it, how it was fixed and what that cost.

- [0001](0001-one-row-encoding.md) One encoding for a row, from the log to the socket
- [0002](0002-views-as-windows.md) A view is a tree of windows, over rows held by content
- [0003](0003-plans-without-statistics.md) Plans race instead of using statistics (replaced)
- [0004](0004-rules-and-sharing.md) Rules become gates, or disappear
- [0010](0010-a-slot-for-each-epoch.md) A new slot for each epoch, under one name
- [0011](0011-whole-tables-in-the-publication.md) Whole tables in the publication
- [0012](0012-noticing-migrations.md) Noticing migrations (replaced)
- [0013](0013-waiting-for-the-standby.md) Waiting for the synchronous standby (replaced)
- [0014](0014-first-copy-and-large-transactions.md) The first copy, and large transactions (partly replaced)
- [0020](0020-delivery-beside-the-stream.md) Live batches go beside the stream, not through it
- [0021](0021-finding-a-place-in-the-log.md) Finding a version in the log, and large transactions
- [0022](0022-standing-by.md) Standing by for the slot
- [0023](0023-joining.md) How a node gets a copy, and when it may serve
- [0030](0030-mapped-runs-against-pebble.md) The copy: mapped runs, against Pebble
- [0031](0031-death-marks.md) Death marks, and no tombstones
- [0032](0032-cache-misses.md) What a read of the copy costs: cache misses
- [0033](0033-trusting-mapped-files.md) Trusting mapped files
- [0040](0040-sockets.md) Sockets: an event loop for the idle ones, and binary patches
- [0041](0041-sending.md) Sending: shared senders, a pace, and two lanes
- [0042](0042-records.md) Records: small, fenced by arrival, and never waited for
- [0043](0043-strangers-and-floods.md) What one client may take (partly replaced)
- [0044](0044-admission.md) Admission: a few load at once, and the engine sets the pace (replaced)
- [0050](0050-a-write-in-one-round-trip.md) A write in one round trip
- [0051](0051-what-a-rejection-may-say.md) What a write rule checks, and what a rejection may say
- [0052](0052-shedding-clients.md) Giving a new node its share
- [0053](0053-what-the-whole-system-showed.md) What testing the whole system showed
- [0060](0060-client-core.md) The Go client: a pure core, and answers that are simply run again
- [0061](0061-moving-to-a-fresher-node.md) Moving to a fresher node without a stampede
- [0062](0062-the-random-test.md) The random test
- [0070](0070-counting-commit-to-client.md) Counting commit to client
- [0071](0071-one-observer.md) One observer, and every client sampled
- [0072](0072-the-labs-own-delay.md) The lab's own delay
- [0080](0080-checker.md) A checker that asks SQL
- [0081](0081-rewinding.md) A second database without a second copy
- [0082](0082-quaydesk.md) A workload that does not share
- [0083](0083-first-verdicts.md) The checker's first verdicts
- [0090](0090-the-typescript-api.md) The TypeScript client's API
- [0091](0091-storage-is-what-tabs-share.md) Tabs share storage, not messages
- [0092](0092-rows-as-strings.md) The browser's replica: rows as strings, views with spare rows
- [0093](0093-speed-in-chromium.md) Speed and size in Chromium
- [0094](0094-testing-the-browser-client.md) Testing the TypeScript client
- [0095](0095-generating-the-schema.md) Generating the schema
- [0096](0096-mutators-on-the-backend.md) Mutators on the backend
- [0097](0097-the-demo-app.md) The demo app
- [0100](0100-the-first-slice.md) The first slice fell over, and what was slow in it
- [0101](0101-personal-lists.md) Lists that a rule makes personal
- [0105](0105-baseline.md) The baseline
- [0110](0110-faults-that-prove-themselves.md) Faults that prove themselves
- [0111](0111-what-the-faults-found.md) What the faults found
- [0112](0112-one-user-could-take-a-node.md) One user could take a node (replaced)
- [0113](0113-a-starved-node-fell-silent.md) A starved node fell silent, and stayed down
- [0114](0114-a-budget-is-a-side-channel.md) A budget is a side channel (replaced)
- [0120](0120-the-link-overflows.md) The link overflows
- [0121](0121-a-dead-machine-took-the-rest-with-it.md) A dead machine took the rest with it
- [0122](0122-telling-clients-where-to-go.md) Telling clients where to go
- [0123](0123-what-the-target-runs-left.md) What the runs at full size left open
- [0130](0130-seeing-what-a-node-does.md) Seeing what a node does
- [0131](0131-explain-and-doctor.md) Explain runs the query, and doctor changes nothing
- [0132](0132-an-hour-of-churn.md) An hour of churn
- [0140](0140-records-behind-the-patches.md) Records go behind the patches
- [0141](0141-what-a-record-is-worth.md) What a record is worth, and writing fewer
- [0142](0142-a-record-does-not-spare-the-queries.md) A record does not spare the new node its queries
- [0143](0143-spare-rows.md) Spare rows stay at four
- [0144](0144-ticks-and-gaps.md) Ticks and gaps: delay against work (replaced)
- [0150](0150-a-second-reading.md) A second reading
- [0151](0151-making-the-rare-common.md) Making the rare common
- [0160](0160-the-last-check.md) The last check
- [0170](0170-a-flat-profile.md) A flat profile
- [0171](0171-a-gap-that-follows-the-load.md) A gap that follows the load (replaced)
- [0172](0172-fewer-cores.md) Fewer cores are cheaper
- [0180](0180-common-views.md) A personal list is run once, for nobody in particular
- [0181](0181-crowds.md) A third workload, and views that differ only in a range
- [0182](0182-recipes.md) Compiling by recipe (replaced)
- [0190](0190-a-close-lay-unread.md) A close lay unread
- [0191](0191-far-more-than-its-peers.md) Far more than its peers (replaced)
- [0192](0192-slabs-and-routes.md) Slabs, and whose route it is
- [0193](0193-overload.md) Overload: keep those who are here (replaced)
- [0194](0194-secret-columns.md) What a budget tells cannot be hidden, but it can be not asked
- [0200](0200-hiding-one-death.md) Hiding the death of a tailer or a log server
- [0201](0201-a-thousand-readers.md) A thousand readers
- [0202](0202-a-log-that-mends-itself.md) A log that mends itself
- [0210](0210-a-pace-that-listens-for-the-queue.md) A pace that listens for the queue
- [0211](0211-holding-changes-and-three-lanes.md) Holding changes, and three lanes (partly replaced)
- [0212](0212-a-storm-is-short-of-cores.md) A storm is short of cores
- [0213](0213-what-the-final-runs-showed.md) What the final runs showed
- [0220](0220-migrations-through-the-log.md) Migrations through the log
- [0221](0221-filling-a-table.md) Filling a table
- [0222](0222-what-a-migration-costs.md) What a migration costs the clients
- [0230](0230-the-four-violations.md) The four violations
- [0231](0231-stricter-again.md) Stricter again
- [0232](0232-what-let-a-row-in.md) What let a row in
- [0233](0233-a-slot-that-skipped.md) A slot that skipped
- [0240](0240-what-following-costs.md) What following the commits costs
- [0241](0241-prefetches-that-did-not-overlap.md) Opening views: a filter that paid, and prefetches that did not
- [0242](0242-bounding-the-records.md) Fewer records, in a table that bounds itself
- [0243](0243-a-second-hour-of-churn.md) A second hour of churn
- [0250](0250-measuring-alone.md) Measuring alone
- [0260](0260-migrations-in-the-random-test.md) Migrations in the random test
- [0270](0270-the-last-check-again.md) The last check, again
- [0280](0280-shelving-long-lists.md) Shelving long lists (replaced)
- [0281](0281-one-way-to-save-frames.md) One way to save frames (replaced)
- [0282](0282-three-more-workloads.md) Three more workloads, written to hurt
- [0283](0283-why-not-fifty-kilobytes.md) Why a client takes 125 KB, and not 50
- [0290](0290-the-awkward-workload-again.md) The awkward workload, again
- [0291](0291-a-social-network.md) A social network, and lists that hang on a subquery
- [0300](0300-a-beat-must-mean-something.md) A beat must mean something
- [0301](0301-strangers-and-writers.md) Strangers, and writers together
- [0302](0302-a-guess-a-second.md) A guess a second
- [0303](0303-four-more-faults-in-the-suite.md) Four more faults in the suite
- [0304](0304-the-soak-again.md) The soak, again
- [0310](0310-hashes-that-follow-a-migration.md) Hashes that follow a migration
- [0311](0311-a-clock-that-runs-evenly.md) A clock that runs evenly
- [0312](0312-needless-noes.md) Needless noes, and an honest verdict
- [0320](0320-vouching-for-commits.md) Vouching for commits
- [0321](0321-one-hub-for-life.md) One hub for life (replaced)
- [0330](0330-tests-that-failed-by-chance.md) Tests that failed by chance
- [0340](0340-a-slow-machine-made-on-purpose.md) A slow machine, made on purpose
- [0341](0341-steering-arrivals.md) Steering arrivals
- [0342](0342-growth-on-the-same-machines.md) Growth, on the same machines
- [0350](0350-every-case-against-the-baseline.md) Every case against the baseline
- [0360](0360-a-fourth-reading.md) A fourth reading
- [0370](0370-the-third-last-check.md) The third last check
- [0380](0380-tls-as-a-transformer.md) TLS as a transformer
- [0381](0381-when-the-kernel-drops-the-copy.md) When the kernel drops the copy
- [0390](0390-three-workloads-from-the-format.md) Three workloads, written from the format alone
- [0391](0391-counting-what-views-waste.md) Counting what views waste
- [0400](0400-attackers-wait-behind.md) Attackers wait behind the rest (replaced)
- [0410](0410-a-hidden-value-steers-nothing.md) A hidden value steers nothing (replaced)
- [0420](0420-a-scout-that-never-came-back.md) A scout that never came back
- [0421](0421-a-drop-at-the-groups-own-version.md) A drop at the group's own version
- [0422](0422-what-a-held-group-costs.md) What a held group costs
- [0430](0430-a-lock-that-meant-two-things.md) A lock that meant two things
- [0431](0431-a-replica-that-answered-for-its-leader.md) A replica that answered for its leader
- [0432](0432-two-moments-too-late.md) Two moments too late
- [0433](0433-migrations-amid-faults-of-postgres.md) Migrations amid faults of Postgres
- [0440](0440-a-lab-that-does-not-fail-by-chance.md) A lab that does not fail by chance
- [0441](0441-judging-the-other-noes.md) Judging the other noes
- [0450](0450-races-in-the-typescript-tests.md) Races in the TypeScript tests
- [0451](0451-the-typescript-client-under-faults.md) The TypeScript client under faults
- [0460](0460-streamed-before-it-is-seen.md) Tests that failed by chance, again: a commit is streamed before it is seen
- [0470](0470-a-fifth-reading.md) A fifth reading
- [0480](0480-the-fourth-last-check.md) The fourth last check
- [0500](0500-a-claim-that-cannot-be-used.md) A claim that cannot be used
- [0501](0501-equality-as-in-postgres.md) Equality as in Postgres
- [0502](0502-every-column-syncs.md) Every column syncs
- [0503](0503-text-in-human-order.md) Text in human order
- [0504](0504-many-to-many-as-two-relations.md) Many-to-many as two relations
- [0505](0505-inside-arrays-and-json.md) Inside arrays and JSON
- [0510](0510-resuming-by-content.md) Resuming by content, and a position that proves its history
- [0511](0511-four-doubts-traced.md) Four doubts, traced
- [0512](0512-ids-that-postgres-makes.md) Ids that Postgres makes, values from mutators, and waiting for a commit
- [0520](0520-seeing-a-wrong-row-on-any-client.md) Seeing a wrong row on any client
- [0521](0521-drills.md) Drills: forcing the paths that a short run never takes
- [0522](0522-planting-bugs-through-an-overlay.md) Planting bugs through an overlay
- [0523](0523-timing-a-change-of-access.md) Timing a change of access, and the clients that it does not touch
- [0524](0524-the-load-process-keeps-each-row-once.md) The load process keeps each row once
- [0525](0525-invariants-behind-a-build-tag.md) Invariants behind a build tag
- [0530](0530-write-rules-for-each-verb.md) Write rules for each verb, and columns that are protected by default
- [0531](0531-a-value-too-long-to-sync.md) A value that is too long to sync
- [0532](0532-what-one-user-can-put-in-the-ledger.md) What one user can put in the ledger, and the lag that came with it
- [0533](0533-an-event-trigger-that-looks-only-where-it-must.md) An event trigger that looks only where it must
- [0534](0534-declared-queries.md) Declared queries
- [0535](0535-signed-out-clients.md) Signed-out clients
- [0536](0536-twin-databases.md) Checking from outside that a refusal tells nothing
- [0550](0550-a-node-that-asks-how-the-others-are.md) A node that asks how the others are
- [0551](0551-connect-first-and-disconnect-second.md) Connect first, and disconnect second
- [0552](0552-silent-connections-and-hopeless-writes.md) Silent connections, and writes that cannot succeed
- [0553](0553-what-a-socket-costs.md) What a socket costs, with TLS
- [0554](0554-compressing-large-patches.md) Compressing large patches
- [0555](0555-the-hello-in-the-upgrade.md) The hello in the upgrade request
- [0556](0556-supervising-the-log-by-its-state.md) Supervising the log's server by its state, and testing it on a simulated clock
- [0560](0560-an-orm-inside-a-mutator.md) An ORM inside a mutator
- [0561](0561-no-rows-on-a-server-but-this-requests.md) On a server, only this request's rows
- [0562](0562-storage-behind-a-small-interface.md) Storage behind a small interface
- [0563](0563-a-refusal-for-load-is-no-answer.md) A refusal for load is no answer
- [0564](0564-an-apps-own-names.md) An app's own names, from its Drizzle schema
- [0565](0565-a-test-kit-that-judges-nothing.md) A test kit that judges nothing
- [0572](0572-one-install-and-a-dev-loop.md) One install, and a loop for development
- [0580](0580-one-scheduler.md) One scheduler in the place of thirty limiters
- [0581](0581-shared-parts-and-common-views.md) Shared parts, and common views beside them
- [0582](0582-route-first-and-immutable-sets.md) Route first, repair on all cores, and derive the reference counts
- [0583](0583-plans-by-cost-and-our-own-indexes.md) Plans by counts, and indexes that pay for themselves
- [0584](0584-three-unseen-workloads.md) The first runs on three workloads that the engine had not seen
- [0585](0585-what-the-new-engine-costs.md) What the new engine costs on Tallyboard
- [0586](0586-the-stalls-were-garbage-collection.md) The stalls were garbage collection, made worse by a wait of our own
- [0587](0587-frozen-views.md) Views that have nothing to do are frozen
- [0588](0588-a-patch-that-reads-only-what-changed.md) A patch that reads only what has changed
- [0589](0589-less-garbage.md) Less garbage, and when to collect it
- [0590](0590-three-more-unseen-workloads.md) The first runs on three more workloads that the engine had not seen
- [0591](0591-one-lock-and-eight-cores.md) One lock, and eight cores
- [0592](0592-compiling-once-for-all-users.md) Compiling a query once for all users, built and removed (replaced)
- [0600](0600-views-that-skip-to-the-same-ticks.md) Views that cannot keep up skip to the same ticks
- [0601](0601-places-in-the-line.md) A user's tasks take places in the line only as far as its credit goes
- [0602](0602-how-good-the-plans-are.md) How good the plans are
- [0610](0610-aggregates-as-rows.md) Aggregates as rows of a table that Postgres does not have
- [0620](0620-a-check-of-the-new-core.md) A check of the new core under faults
- [0621](0621-a-check-of-the-frozen-product.md) A check of the frozen product under faults
- [0630](0630-a-review-of-the-new-engine-by-attack.md) A review of the new engine, by attacking it
- [0631](0631-the-examples-attacked-afresh.md) The examples, attacked afresh
- [0640](0640-a-new-users-first-app.md) A new user's first app
- [0650](0650-the-core-read-afresh.md) The core, read afresh; and remembering why a user waited
- [0660](0660-checks-made-strict-again.md) Five checks made strict again, and a false alarm removed
- [0661](0661-the-old-cores-tests.md) What became of the old core's tests
- [0662](0662-a-review-of-the-checks.md) A review of the changed checks, and a refusal that told of hidden rows
- [0670](0670-what-the-short-write-rule-grants.md) What the single `write` rule grants
- [0671](0671-twins-in-the-simulation.md) A thousand twin databases, in the simulation
- [0672](0672-honest-users-under-attack.md) Honest users under attack
- [0673](0673-the-limits-outside-the-scheduler.md) The limits outside the scheduler
- [0674](0674-the-attack-scripts-again-and-three-types-split.md) The attack scripts run again, and three types split
- [0675](0675-attackers-who-never-got-into-debt.md) Attackers who never got into debt
- [0680](0680-changes-that-reach-a-view-in-vain.md) Changes that reach a view in vain
- [0681](0681-plans-that-go-by-progress.md) Plans that go by a lookup's progress
- [0682](0682-counting-against-racing.md) Choosing a plan by counts, against racing at every depth
- [0683](0683-indexes-from-the-declarations.md) Indexes from the declarations
- [0684](0684-from-a-changed-row-back-to-a-list.md) From a changed row back to a list
- [0685](0685-an-ordinary-commit-behind-bulk-work.md) An ordinary commit behind bulk work
- [0686](0686-one-registry-against-fixed-shards.md) One registry on all cores, against fixed shards
- [0687](0687-reference-counts-stored-or-derived.md) Reference counts: stored, or derived from the views
- [0688](0688-what-a-new-rule-and-a-migration-cost.md) What a new rule and a migration cost, on real nodes
- [0689](0689-eight-cores-against-two.md) Eight cores against two, on a real node
- [0690](0690-why-a-storm-fed-itself.md) Why the storm after a death fed itself (partly replaced)
- [0691](0691-a-standby-on-a-second-node.md) Opening a dead node's views afresh, against keeping them warm on a second node
- [0692](0692-a-brief-content.md) A brief content, verified before the patch
- [0693](0693-a-tailer-that-asks-about-its-connections.md) A tailer that asks about its connections, and what we could not measure
- [0694](0694-a-probe-of-the-mutator-backend.md) A probe tells a mutator that always fails from a backend that is down
- [0695](0695-holding-busy-clients.md) Holding the changes of busy clients (replaced)
- [0696](0696-the-node-outside-the-engine.md) What a node spends outside the engine
- [0697](0697-neighbours-are-no-witnesses.md) Nodes on the same machine are no witnesses
- [0700](0700-search-by-words.md) Search by words
- [0701](0701-text-order-built-both-ways.md) Text order built both ways, and what the client's bytes went on
- [0702](0702-no-node-started-on-an-ordinary-database.md) No node started on an ordinary database
- [0703](0703-the-slowest-search-and-count.md) The slowest search, and the slowest count
- [0704](0704-ranges-inside-json.md) Ranges inside JSON, and two things that our tests never had
- [0705](0705-checking-ids-that-postgres-makes.md) Checking ids that Postgres makes
- [0710](0710-column-families-or-any-set.md) Chosen columns: families for each table, or any set for each query
- [0711](0711-what-a-hidden-column-means.md) What a hidden column means, and where a row is cut into pieces
- [0750](0750-earlier-runs-of-the-target.md) Earlier runs of the target
- [0751](0751-earlier-runs-on-one-node.md) Earlier runs on one node
- [0752](0752-distant-clients.md) Distant clients, and no gain from few addresses
- [0753](0753-what-the-full-failover-showed.md) What a failover at full size showed
- [0800](0800-runs-of-the-black-box-check.md) Runs of the black-box check
- [0801](0801-a-review-of-search-and-families.md) A review of search and column families
- [0810](0810-the-checks-compared-with-their-past.md) The checks, compared with what they once saw
- [0820](0820-the-soak-on-the-present-core.md) The soak on the present core, and a second look at changed checks
- [0830](0830-testers-at-work.md) What independent testers found
- [0835](0835-a-delete-that-seemed-to-pass-its-rule.md) A delete that seemed to be saved against its rule
- [0840](0840-a-second-round-of-testers.md) A second round of testers
- [0850](0850-a-third-round-of-testers.md) A third round of testers
- [0900](0900-seal-the-identity.md) Seal the identity, and let the operator end a restore
- [0901](0901-move-the-sequences-on.md) Nodes remember the highest ids, and move the sequences past them (replaced)
- [0905](0905-a-queue-has-one-home.md) A queue has one home
- [0906](0906-a-leader-that-sleeps.md) A leader that sleeps
- [0907](0907-revoked-rows-and-formats.md) A bound on revoked rows, and a number for SQLite's format
- [0910](0910-a-value-that-is-yet-to-be-made-is-undefined.md) A value that Postgres has yet to make is undefined (partly replaced)
- [0911](0911-an-orms-transaction-is-a-savepoint.md) An ORM's transaction in a mutator is a savepoint (replaced)
- [0912](0912-a-hint-only-narrows.md) A client's hint only narrows what the node knows
- [0915](0915-a-column-is-synced-only-if-named.md) A column is synced only if it is named
- [0920](0920-the-operator-names-the-standbys.md) The operator names the standbys
- [0925](0925-temporary-ids-that-survive-a-restore.md) Temporary ids that survive a restore (replaced)
- [0926](0926-never-forget-a-run.md) Never forget a run
- [0927](0927-forbidden-when-the-rule-is-unsure.md) `forbidden` when the rule's result is unsure
- [0930](0930-event-triggers-by-default.md) Event triggers by default, behind a relay
- [0931](0931-upgrades-between-real-builds.md) Upgrades are tested between real builds, and roll only from the last release
- [0935](0935-stages-on-cores-of-their-own.md) CI's stages run side by side, on cores of their own
- [0936](0936-installing-as-files.md) A project keeps Levada's packages as files
- [0940](0940-levadas-own-order-of-text.md) Levada's order of text is its own
- [0941](0941-a-field-for-the-end-of-a-page.md) The end of a page has a field of its own
- [0942](0942-rare-scripts-in-a-search.md) Letters of rare scripts match only themselves
- [0945](0945-runs-of-the-first-engine.md) Runs of the first engine on one node
- [0946](0946-two-engines-on-eight-apps.md) Two engines on eight apps
- [0947](0947-the-target-on-the-second-engine.md) The target, on the second engine
- [0948](0948-runs-under-faults-and-overload.md) Runs under faults and overload
- [0949](0949-attacks-that-once-worked.md) Attacks that once worked
- [0950](0950-trying-the-ledger-and-the-standbys.md) Trying the ledger and the standbys
- [0953](0953-trying-columns-the-relay-and-upgrades.md) Trying waiting columns, the relay and the upgrade
- [0956](0956-a-second-look-at-pending-values-hints-and-users.md) A second look at pending values, hints, savepoints and the Go client's user
- [0959](0959-the-queue-under-random-faults.md) The device's queue under random faults, and 52 KB again
- [0960](0960-what-a-full-device-cannot-store.md) What a full device cannot store
- [0962](0962-checking-restores-and-standbys-from-outside.md) Checking restores, standbys and pending values from outside
- [0963](0963-judging-refusals-that-pass.md) Judging refusals that pass, and two whole passes of the check
- [0965](0965-trying-the-seal.md) Trying the seal: a missing table, the cost of a write, and a restore of only rows
- [0970](0970-no-refusal-is-final.md) No refusal of a token or a query is final
- [0971](0971-settings-as-people-write-them.md) Settings as people write them
- [0972](0972-refusals-and-settings-on-trial.md) Refusals and settings, tried under load and against other tools
- [0974](0974-asking-postgres-about-the-sigma.md) Asking Postgres about the final sigma, and a trial of text
- [0977](0977-reading-a-table-without-a-plan.md) Reading a table without a plan
- [0978](0978-twenty-five-connections.md) Fitting a Postgres of 25 connections
- [0979](0979-four-small-stalls.md) Four small stalls, and a position that is not trusted
- [0980](0980-the-flat-engines-interface.md) The plan for a flat engine, and its trials; 1000, 1002, 1012 and 1022 say what was built instead (replaced)
- [0985](0985-what-the-safety-designs-cost-the-main-job.md) What the seal, the relay and the rest cost the main job
- [1000](1000-rows-outside-the-heap.md) Rows outside Go's heap
- [1001](1001-the-collector.md) The collector, once the rows are gone
- [1002](1002-cells-or-only-keys.md) Cells, or only keys: why thin rows are not built
- [1010](1010-what-a-delivery-costs-under-the-lock.md) What a delivery costs under the lock
- [1011](1011-one-pacer.md) One pacer
- [1012](1012-reference-counts-again.md) Reference counts, again
- [1013](1013-heartbeats-and-bursts.md) Heartbeats, bursts and the senders
- [1014](1014-where-a-nodes-time-goes.md) Where a node's time goes, and why the clients did not double
- [1020](1020-a-view-that-is-behind-takes-its-ticks-as-one.md) A view that is behind takes its ticks as one
- [1021](1021-matching-without-the-lock.md) Matching ticks without the lock, and large ticks on all cores
- [1022](1022-smaller-views.md) Smaller views, and routes outside Go's heap
- [1025](1025-a-second-reading-of-the-redesigns.md) A second reading of the redesigns, and a tick that every view missed
- [1030](1030-one-analysis-of-bounds.md) One analysis of a query's bounds
- [1031](1031-cheaper-lookups-and-priced-searches.md) Cheaper lookups, and searches with a price
- [1040](1040-compiling-once-for-each-pattern.md) Compiling a query once for each pattern of its values
- [1041](1041-views-named-by-their-answer.md) A common view is named by the answer of its rule
- [1042](1042-what-a-migration-reads.md) What a migration reads, and why a new rule still takes seconds
- [1045](1045-two-apps-that-the-engine-had-not-seen.md) Two apps that the engine had not seen
- [1050](1050-why-the-crash-became-slower.md) Why a node's death came to cost five times as much
- [1051](1051-one-controller-for-arrivals.md) One controller for arrivals
- [1052](1052-a-cheaper-resume.md) A cheaper resume, a gentler back-off, and a smaller session
- [1053](1053-overload-attacks-and-upgrades.md) Overload, attacks and upgrades under the one controller
- [1054](1054-affinity-and-spare-sockets.md) Affinity and spare sockets: two designs that are not built
- [1055](1055-arrivals-and-slabs-tried-from-outside.md) Arrivals, restarts and slabs, tried from outside
- [1060](1060-staging-open-transactions.md) Staging a large transaction while it is open (replaced)
- [1061](1061-the-tailers-wakeups.md) What the tailer and the log server cost, and a fast insert
- [1065](1065-trying-stages-and-sets-of-tables.md) Trying stages, and a schema as a set of tables, from outside (partly replaced)
- [1070](1070-postgres-remembers-real-ids.md) Postgres remembers real ids
- [1071](1071-postgres-own-caches-count-the-migrations.md) Postgres's own caches count the migrations
- [1072](1072-writes-that-share-a-transaction.md) Writes that share a transaction
- [1075](1075-trying-shared-transactions.md) Trying shared transactions
- [1080](1080-repairing-a-copy-in-place.md) Repairing a copy in place after a lost slot
- [1081](1081-locks-of-a-mint-and-a-copy.md) The locks of a mint and of a copy
- [1085](1085-trying-the-repair.md) Trying the repair from outside
- [1090](1090-a-schema-is-a-set-of-tables.md) A schema is a set of tables
- [1091](1091-the-crash-after-the-flat-engine.md) The crash, after the flat engine
- [1092](1092-a-stage-that-outlives-the-send-buffer.md) A stage that outlives the send buffer (replaced)
- [1100](1100-what-a-crowd-waits-for.md) What a crowd waits for
- [1110](1110-the-full-slice-under-a-profiler.md) The full slice under a profiler
- [1120](1120-a-large-commit-was-blamed-for-a-later-grant.md) The lab blamed a large commit for a later grant
- [1121](1121-why-a-bystander-waited.md) Why a client waited beside a large change
- [1130](1130-a-copy-on-disk.md) A copy on disk
- [1131](1131-a-billion-rows-on-paper.md) A billion rows, on paper
- [1140](1140-a-first-copy-is-a-draft-and-a-repair.md) A first copy is a draft and a repair
- [1141](1141-fetching-a-copy.md) Fetching a copy at the speed that is to spare
- [1142](1142-a-forked-copy-is-a-draft.md) A forked copy is a draft
- [1145](1145-trying-a-resumed-copy.md) Trying a resumed copy, and one run for a table
- [1150](1150-a-session-can-be-ended.md) A session can be ended
- [1151](1151-plain-mutators-share-a-transaction.md) Plain mutators share a transaction
- [1155](1155-where-sharing-was-unsafe.md) Where sharing a transaction was unsafe
- [1160](1160-what-the-bundle-is-made-of.md) What the bundle is made of
- [1161](1161-a-large-replica.md) A large replica in a browser
- [1165](1165-trying-large-replicas-and-edits.md) Trying large replicas, edits and the shortened build
- [1170](1170-edits-of-long-rows.md) A small change to a long row sends little
- [1171](1171-presence.md) Presence
- [1175](1175-trying-presence-and-equal-nodes.md) Trying presence, and three equal processes
- [1190](1190-the-target-on-the-flat-engine.md) The target on the flat engine
- [1191](1191-three-equal-processes.md) Three equal processes
- [1200](1200-a-copy-from-before-the-first-mark.md) A copy from before the first mark of a run
- [1201](1201-room-for-tests-with-timeouts.md) Room for the tests that have timeouts
- [1210](1210-a-tick-waits-for-the-last-ones-round.md) A tick waits for the last one's round
- [1211](1211-whom-a-heartbeat-waits-for.md) Whom a heartbeat waits for
- [1212](1212-migrations-on-too-few-cores.md) Migrations on too few cores
- [1220](1220-where-a-crowds-time-goes.md) Where a crowd's time goes
- [1230](1230-the-echoes-of-a-hot-row.md) The echoes of a hot row, and four ideas that lost
- [1231](1231-huge-pages-from-the-start.md) Slabs get huge pages from the start
- [1240](1240-five-ways-into-the-wrong-line.md) Five ways in which an ordinary commit joined the wrong line
- [1241](1241-where-a-large-change-waits.md) Where a large change waits, and why Quaydesk stalls
- [1242](1242-a-key-that-collided.md) A key that collided hid a new template
- [1243](1243-a-cell-that-changed-back.md) A cell that changed back inside one tick
- [1250](1250-checking-the-new-designs-from-outside.md) Checking the new designs from outside
- [1251](1251-the-soak-on-the-flat-engine.md) The soak and the mutants on the flat engine
- [1260](1260-a-preview-of-a-large-replica.md) A preview of a large replica
- [1261](1261-trying-features-from-a-browser.md) Six features, from a browser, through a node's death
- [1265](1265-trying-the-preview.md) A subset of the rows is not a subset of an answer
- [1270](1270-wide-types.md) Splitting the widest types
- [1290](1290-one-round-trip-beside-a-standby.md) One round trip beside a standby
- [1291](1291-a-real-power-cut.md) A real power cut in a merge
- [1292](1292-the-target-once-more.md) The target once more
- [1293](1293-an-entry-that-nobody-kept-current.md) An entry that nobody kept current
- [1300](1300-reading-only-committed-transactions.md) Reading only committed transactions
- [1301](1301-telling-upkeep-from-a-rewrite.md) Telling upkeep from a rewrite
- [1310](1310-only-the-app-rejects-a-mutator.md) Only the app's verdict rejects a mutator
- [1311](1311-matching-temporary-ids.md) Matching a mutator's temporary ids by the rows' values (replaced)
- [1320](1320-a-write-carries-its-basis.md) A write carries its basis, and Postgres judges its ids (replaced)
- [1330](1330-never-going-back-to-a-former-primary.md) Never going back to a former primary
- [1340](1340-telling-copies-of-a-device-apart.md) Telling the copies of a device apart
- [1350](1350-nothing-is-freed-under-a-turn.md) Nothing is freed under a turn
- [1370](1370-what-the-fixes-cost.md) What the fixes cost
- [1400](1400-every-stored-write-has-its-origin.md) Every stored write has its origin
- [1410](1410-a-lock-that-comes-after-the-snapshot.md) A lock that comes after the snapshot (replaced)
- [1420](1420-a-backup-knows-its-ids.md) A backup knows its ids (replaced)
- [1430](1430-what-a-go-program-has-seen.md) A Go write names the types that its program has seen
- [1440](1440-thresholds-that-a-seed-lowers.md) Thresholds that a seed lowers
- [1441](1441-the-first-soak-of-the-engine.md) The first soak of the engine
- [1450](1450-loosened-tests-made-strict-again.md) Loosened tests made strict again
- [1460](1460-the-first-steps-of-a-restore.md) The first steps of a restore
- [1461](1461-judging-every-version-of-a-random-load.md) Judging every version of a random load
- [1470](1470-faults-that-the-check-lacked.md) Faults that the black-box check lacked
- [1490](1490-the-forty-contradictions.md) The forty contradictions
- [1500](1500-a-backup-lists-its-computed-keys.md) A backup lists its computed keys (replaced)
- [1510](1510-run-a-doubted-write-again.md) Run a doubted write again, and look at what it wrote (replaced)
- [1520](1520-parts-of-a-mutator-that-overlap.md) Parts of a mutator that overlap (undone)
- [1521](1521-reading-past-a-snapshot.md) Reading past a snapshot
- [1560](1560-the-first-whole-soak.md) The first whole soak
- [1570](1570-at-most-once-before-every-waiting-write.md) At most once comes before saving every write that waited (replaced)
- [1580](1580-a-default-says-which-key-a-number-means.md) A default says which key a number means (replaced)
- [1590](1590-a-visit-is-no-join.md) A visit is no join
- [1591](1591-a-transaction-waits-for-its-turn.md) A transaction waits for its turn (undone)
- [1600](1600-no-note-waits-for-the-commit.md) No note waits for the commit (undone)
- [1610](1610-changed-tests-judged-again.md) Changed tests, judged again
- [1620](1620-a-memory-that-outlives-the-copy.md) A memory of the rules that outlives the copy
- [1630](1630-a-cut-that-lost-nothing.md) A cut that lost nothing (replaced)
- [1640](1640-clients-of-one-database-take-turns.md) Clients of one database take turns (partly replaced)
- [1660](1660-the-last-changed-tests-judged.md) The last changed tests, judged
- [1740](1740-old-rows-vouch-within-one-run.md) Old rows vouch within one run (replaced)
- [1741](1741-sampling-computed-keys.md) Sampling the sequences of computed keys (undone)
- [1742](1742-a-node-vouches-for-what-it-has-shown.md) A node vouches for what it has shown (replaced)
- [1760](1760-a-record-that-outlives-a-restore.md) A record of writes that outlives a restore in place (not built in) (replaced)
- [1780](1780-a-cleanup-gets-a-closed-client.md) A cleanup in Svelte gets a closed client (replaced)
- [1800](1800-a-locked-sequence-is-sampled-later.md) A locked sequence is sampled later (replaced)
- [1840](1840-a-cleanup-keeps-its-components-client.md) A cleanup keeps its component's client
- [1860](1860-judging-the-mends-of-chance-failures.md) Judging the mends of chance failures
- [2000](2000-a-fence-before-each-delivery.md) A fence before each delivery
- [2001](2001-a-folder-that-knows-later-rules.md) A folder that knows later rules
- [2020](2020-postgres-holds-a-write-inside-its-claim.md) Postgres holds a write inside its claim
- [2021](2021-a-write-shows-its-claims-to-postgres.md) A write shows its claims to Postgres
- [2022](2022-a-mutator-that-may-cover-a-ban-runs-again.md) A mutator that may cover a ban runs again
- [2040](2040-the-operator-says-when-a-restore-begins.md) The operator says when a restore begins
- [2041](2041-resume-skips-ids.md) Resume skips ids, where a larger one is known to fit
- [2042](2042-a-dump-that-omits-rows.md) A dump that omits a table's rows (replaced)
- [2060](2060-the-go-client-keeps-what-postgres-holds.md) A real id carries its basis, and only Postgres settles a write
- [2061](2061-a-go-string-is-no-json.md) A Go string is rejected for a JSON column
- [2070](2070-one-list-of-kept-writes-for-all-tabs.md) One list of kept writes for all tabs
- [2071](2071-checking-held-writes-from-outside.md) Checking held writes from outside
- [2090](2090-a-mutators-connection-has-one-owner.md) A mutator's connection has one owner
- [2091](2091-the-app-chooses-its-isolation.md) The app chooses its mutators' isolation
- [2110](2110-one-store-for-each-user.md) One store for each app and user
- [2111](2111-a-provider-owns-one-client.md) A provider owns one client
- [2130](2130-a-new-row-has-a-label.md) A mutator's new row has a label
- [2131](2131-a-pending-row-shows-only-what-was-given.md) A pending row shows only what was given
- [2132](2132-a-nameless-constraint-and-a-quoted-id.md) A nameless constraint, and an id in quotes
- [2200](2200-an-unknown-value-makes-an-answer-partial.md) An unknown value makes an answer partial
- [2201](2201-queries-take-turns-at-the-budget.md) Queries take turns at their user's budget
- [2202](2202-a-model-of-held-writes.md) A model of held writes
- [2203](2203-what-the-fence-costs-a-client.md) What the fence costs a client
- [2300](2300-a-slow-link-always-makes-progress.md) A slow link always makes progress
- [2320](2320-a-host-without-a-superuser.md) A host without a superuser
- [2321](2321-two-proofs-that-no-migration-is-hidden.md) Two proofs that no migration is hidden
- [2340](2340-a-line-that-outlives-its-tailers-patience.md) A stale node asks the fence
- [2341](2341-a-start-tries-what-it-needs.md) A start tries what it needs
- [2342](2342-a-hung-log-server-ends.md) A log server whose disk hangs ends its process
- [2343](2343-finding-a-former-primary.md) Finding a former primary's slot
- [2400](2400-restores-on-trial.md) Restores on trial
- [2410](2410-trying-the-mutator-runtime.md) Trying the mutator runtime
- [2420](2420-trying-pending-answers-stores-and-providers.md) Trying pending answers, stores and providers
- [2430](2430-the-checkers-on-trial.md) The checkers on trial
- [2440](2440-slow-links-on-trial.md) Slow links on trial
- [2500](2500-a-large-commit-is-passed-on-as-it-comes.md) A large commit is passed on as it comes
- [2520](2520-applying-a-large-commit.md) Applying a large commit on all cores, while it arrives
- [2540](2540-a-step-has-one-retainer.md) A step has one retainer, and a block has a generation
- [2541](2541-no-round-waits-for-a-large-change.md) No round waits for a large change
- [2542](2542-views-are-only-at-commits.md) Views are only at commits, and a large one is not kept
- [2543](2543-rejected-writes-dissolved-the-groups.md) A few rejected writes dissolved the shared transactions
- [2560](2560-a-link-on-one-machine.md) A link on one machine
- [2561](2561-crowd-mode.md) Crowd mode
- [2562](2562-a-burst-goes-first.md) A burst goes first
- [2563](2563-longer-delays-under-load.md) Longer delays and ticks, under load
- [2564](2564-the-two-stragglers.md) The two stragglers
- [2570](2570-the-crowd-and-bulk-jobs-on-an-idle-machine.md) Crowds and bulk jobs, on an idle machine
- [2580](2580-what-a-mutator-costs.md) What a mutator costs
- [2600](2600-a-lost-id-is-asked-about-again.md) A lost id is asked about again
- [2601](2601-nothing-shows-how-a-query-is-split.md) Nothing shows how a query is split
- [2602](2602-short-rows-early-writes-and-silence.md) Short rows, early writes, and silence amid a long frame
- [2603](2603-comparing-the-tables-that-a-device-lacks.md) Comparing the tables that a device lacks
- [2620](2620-a-node-asserts-a-list.md) A node asserts a list
- [2621](2621-comparing-two-columns.md) Comparing two columns
- [2622](2622-an-order-by-a-relation.md) An order by a relation
- [2640](2640-subtotals.md) Totals that differ for each user share their subtotals
- [2641](2641-what-else-is-kept-for-each-user.md) What else a node kept for each user
- [2660](2660-large-commits-on-trial.md) Large commits on trial
- [2661](2661-an-outside-check-of-assertions-comparisons-and-subtotals.md) An outside check of assertions, comparisons and subtotals
- [2662](2662-an-outside-check-of-orders-restores-and-shared-writes.md) An outside check of orders by a relation, restores and shared transactions
- [2680](2680-where-the-time-goes.md) Where the time goes on the target
- [2681](2681-the-target-with-placement-and-spares.md) The target with placement and spare sockets
- [2682](2682-against-the-release.md) Against the release, on a machine whose host was busy
- [2683](2683-a-load-that-newcomers-pass.md) A load that every newcomer passes
- [2700](2700-placement.md) Placement
- [2720](2720-a-spare-socket-that-watches.md) A spare socket that watches
- [2740](2740-what-sets-the-length-of-a-tick.md) What sets the length of a tick
- [2741](2741-what-is-left-in-a-node.md) What is left in a node
- [2760](2760-a-repair-costs-what-changed.md) A repair costs what has changed
- [2761](2761-an-upgrade-is-a-lost-slot.md) An upgrade is a lost slot
- [2762](2762-a-flood-of-logins.md) A flood of logins
- [2763](2763-what-a-lone-write-costs.md) What a lone write costs Postgres
- [2780](2780-chores-wait-for-a-burst.md) Where a large commit's time goes, and why chores now wait for it
- [2781](2781-a-stream-of-batches.md) A stream of batches waits for Postgres
- [2782](2782-a-clients-views-meet.md) A client's own views meet after each pass, and a new rule is still slow
- [2800](2800-a-socket-made-of-requests.md) A socket made of requests
- [2801](2801-plain-requests-and-their-keys.md) Plain requests, and their keys
- [2802](2802-the-client-in-hermes.md) The client in Hermes
- [2820](2820-computed-columns.md) Computed columns
- [2821](2821-whose-time-zones.md) Whose time zones
- [2840](2840-what-can-refer-to-a-new-row.md) What can refer to a new row
- [2841](2841-a-list-is-chosen-by-totals.md) A list is chosen by totals
- [2842](2842-walking-a-relation.md) Walking a relation
- [2860](2860-a-pending-value-fits-its-column.md) A pending value fits its column
- [2861](2861-expressions-and-totals-on-trial.md) Expressions and totals on trial
- [2870](2870-an-outside-check-of-repairs-shared-writes-and-spares.md) An outside check of repairs, shared writes, spares and placement
- [2890](2890-a-trial-of-http.md) A trial of the HTTP API and of the fallback
- [2895](2895-the-release-on-the-same-machines.md) The release on the same machines
- [2896](2896-the-target-on-full-machines.md) The target on full machines
- [2900](2900-moving-clients-makes-no-time.md) Moving clients makes no time
- [2901](2901-few-loads-at-once.md) Few loads at once
- [2902](2902-a-slow-machine.md) A slow machine
- [2903](2903-the-crashes-against-the-release.md) The crashes against the release
- [2920](2920-a-node-on-a-full-machine.md) A node on a full machine
- [2921](2921-what-a-crowd-is-lent.md) What a crowd is lent
- [2922](2922-three-handshakes.md) Three handshakes, and what we had lost
- [2923](2923-a-steady-node-beside-its-limit.md) A steady node beside its limit
- [2940](2940-the-order-of-a-burst.md) The order of a burst, and updates that move no row
- [2941](2941-pages-of-a-ranked-list.md) The pages of a ranked list
- [2942](2942-any-app-against-the-release.md) Any app and bulk jobs, against the release
- [2960](2960-the-go-client-behind-five-functions.md) The Go client behind five functions
- [2961](2961-a-large-replica-on-a-device.md) A large replica on a device
- [2970](2970-thin-packages-for-dart-and-kotlin.md) Thin packages for Dart and Kotlin
- [2980](2980-a-person-says-how-long-a-query-is-kept.md) A person says how long a former query is kept
- [2981](2981-a-former-name-stands-for-its-column.md) A former name stands for its column, until another takes it
- [2990](2990-a-condition-is-an-operation.md) A condition is an operation
- [2991](2991-a-mutator-runs-the-nodes-statements.md) A mutator runs the node's statements
- [3000](3000-a-write-waits-on-a-shelf.md) A write waits for its file on a shelf
- [3001](3001-a-write-has-room-for-a-mebibyte-of-bytes.md) A write has room for a mebibyte of bytes
- [3002](3002-the-demos-traffic-leaves-visitors-alone.md) The demo's traffic leaves visitors alone
- [3010](3010-a-trial-of-dart-and-kotlin.md) A trial of the native core, through Dart and Kotlin
- [3011](3011-a-trial-of-files-and-conditions.md) A trial of files and conditions
- [3012](3012-releases-tried-from-the-manual.md) Releases, tried from the manual
- [3013](3013-a-safe-mutator-under-test.md) What a mutator that acts as its user could still do
- [3020](3020-an-outside-check-of-releases-files-and-phones.md) An outside check of releases, files and phones
- [3100](3100-when-a-name-passes-on-ask.md) When a name passes on, ask the operator
- [3120](3120-a-condition-names-what-it-was-made-on.md) A condition names what it was made on
- [3140](3140-one-queue-in-one-order.md) One queue, in one order
- [3141](3141-two-things-that-a-device-cannot-tell.md) Two things that a device cannot tell yet
- [3160](3160-an-app-says-what-it-knows.md) An app says what it knows
- [3161](3161-a-twin-for-the-queue.md) A twin for the queue
- [3180](3180-what-a-request-may-take.md) What a request may take
- [3181](3181-where-a-page-ends.md) Where a page ends
- [3182](3182-a-write-is-its-key.md) A write by HTTP is its key
- [3200](3200-only-the-app-rejects-a-mutator.md) Only the app rejects a mutator
- [3201](3201-which-columns-an-orm-uses.md) Which columns an ORM uses
- [3202](3202-the-last-look-and-the-commit.md) The last look and the commit
- [3220](3220-a-foreign-key-proves-nothing.md) A foreign key proves nothing about a new row
- [3300](3300-writes-wait-after-lost-commits.md) Writes wait after lost commits
- [3301](3301-resume-asks-what-it-cannot-know.md) Resume asks what it cannot know
- [3302](3302-four-losses-that-stay.md) Four losses that stay
- [3320](3320-what-lay-beneath-a-condition.md) What lay beneath a condition
- [3340](3340-a-login-outlives-its-caller.md) A login outlives its caller
- [3341](3341-fewer-connections-for-a-busy-postgres.md) Fewer connections for a busy Postgres
- [3342](3342-ten-times-the-load.md) Ten times the load, on each retry and queue
- [3360](3360-a-slow-node-keeps-its-clients.md) A slow node keeps its clients
- [3361](3361-a-door-before-the-handshake.md) A door before the handshake
- [3362](3362-one-sign-of-being-short-of-time.md) One sign of being short of time
- [3380](3380-one-index-for-all-time-zones.md) One index for all time zones
- [3381](3381-a-slice-ends-by-the-clock.md) A slice ends by the clock
- [3400](3400-a-transport-is-judged-by-its-messages.md) A transport is judged by its messages
- [3420](3420-a-record-against-every-promise.md) A record against every promise
- [3500](3500-moves-in-turn-waits-at-once.md) Fences move in turn, and wait at once
- [3501](3501-one-fence-for-each-tick.md) One fence for each tick
- [3520](3520-a-delay-ends-with-a-tick.md) A delay ends with a tick
- [3521](3521-the-links-pace-on-trial.md) The link's pace on trial
- [3522](3522-one-machine-against-the-release.md) One machine, against the release
- [3540](3540-a-shared-view-is-compared-once.md) A shared view is compared once
- [3580](3580-collecting-less-often.md) Collecting less often
- [3581](3581-what-a-connection-costs.md) What a connection costs, busy and idle
- [3582](3582-drops-without-a-fault.md) Drops without a fault
- [3600](3600-when-a-version-vouches-for-nothing.md) When a version vouches for nothing
- [3640](3640-eight-machines-and-five.md) Eight machines and five, at f8299e67
- [3641](3641-the-mended-overload-at-full-size.md) The mended overload at full size
- [3560](3560-a-cheaper-open.md) A cheaper open
- [3620](3620-fewer-statements-for-a-write.md) Fewer statements for a write
- [3642](3642-the-bounds-at-full-size.md) The bounds at full size
- [3643](3643-a-slow-node-cedes-its-share.md) A slow node cedes a part of its share
