# Far more than its peers

Replaced by [580](0580-one-scheduler.md).

**Problem.** With 1% of the clients hostile, the rest missed their bounds. Each user had limits ([112](0112-one-user-could-take-a-node.md)),
but they were sized for one attacker, and there are fifty: 50 × 16 MiB of queries, 50 × 20,000 reads a second. And nothing
bounded a user's part of one tick. All runs here shared their cores, at loads of 50 to 110 on 32; [the document](../lab/fault/README.md#hostile-clients)
has quiet ones.

**Options.** Only the last was built.

1. *Lower limits.* They refuse an honest heavy user on an idle node, and an app whose users are all heavy.
2. *A loop of their own for costly users.* It bounds everything at once, but every loop must take every tick, so a slow one stops
   the others, and a first offence still happens on the main one.
3. *A pool.* A user always has a small part of its own, or 16 times the others' mean. Beyond that it may have as much as is left
   of a common pool, as a switch shares its buffers: one alone gets half, and each of many less. This needs two sums, and serves
   for rows, for the weight of queries, and for work (ea912aa).

**Work.** A view whose users have had their share is *set aside*: stopped, and opened again by a worker while their groups are
held. That path existed for overworked views. Refusing would hit honest users in a large transaction, and a user's own share
is about what opening all of its views costs, so little is lost. An ordinary tick asks nobody: it tests one flag of the view.

**Wrong guesses.**

- *That the loop was the trouble on the small install.* It took 5 s of 46. The rest was opening (13), compiling (8), and decoding
  hellos (6). So there is a third worker for users in debt, and bytes have a shared rate too. Commit p99 went from 6,049 ms
  to 412, though on a machine that had also become quieter.
- *That a bound for each tick would do.* The lab's bombs are costly to open, so once debtors waited, none reached a tick. I added
  clients whose queries are cheap to open. On Quaydesk they kept every tick just short of long, and commit p99 was 8,933 ms. The
  account now spans a second, and a step of a pattern counts four times, since its unit of work took 1.1 µs. That gave 459 ms
  (f0270dd), but no view was set aside in that run: the same queries had also become costly to open. With queries that get past
  that (4aad00c), 42 were, and p99 was 339 ms.
- *That a debt outlived a socket.* A test showed that one below 25,000 reads was forgiven on leaving, so a user could be sent a large
  shared view again and again. Being given such a view is now billed, and paced.
- *That memory was rows.* The node's 1.7 GB was mostly hellos, half compiled, whose users waited for their share of a core. With
  those bounded too it was 1.0 GB. Another 190 MB were buffers in a pool that is never idle, and so never shrinks.

**The price.** `user_rows` fell from 2 million to 500,000, since one patch of a whole replica is made on the loop. An honest user
far above its peers shares the pools with the attackers. One honest user of a third workload reached the new limit, and then had small
queries refused; those now have a share of their own.
