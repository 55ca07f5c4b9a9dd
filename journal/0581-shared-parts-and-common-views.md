# 581. Shared parts, and common views beside them

**The problem.** Take "the 200 latest issues, each with my read mark". The list is the same for everybody, but the mark names the user, so at `18a7216` each user had
a copy of the whole list. Longview is made of such screens. It held about 1,500 of its 10,000 clients, at 631 KB each, and refused queries even then.

**The options.**

1. *Common and personal views,* as at `18a7216`. A query is run once for a user whom no row mentions. Anybody who is mentioned gets a whole view of their own.
2. *A shared list with a personal overlay.* The compiler cuts the query in two. The shared part has the list. The personal part joins the user's own rows to the
   ids that the shared part exports. A user's memberships become small views of their own, which all of that user's queries share.
3. Both.

We built the second alone at first, and deleted common views. We expected gates to take the user out of every read rule. **That was a wrong guess.** A rule such as "the ticket is
public, or assigned to me" names the user in a test of each row, and so decides which rows are in the list at all. There is nothing to overlay. Quaydesk has such rules, and every
agent again had their own copy of each queue. So common views came back, in a smaller form, and now run underneath the overlay.

| | Longview, 10,000 clients | Quaydesk, 6,667 clients |
|---|---|---|
| 1, at `18a7216` | 4,511 had loaded after nine minutes, and we stopped it, so it has no report | [p99 123 ms](runs/old-quaydesk.json), 0.87 cores, 110 KB a client |
| 2, at `2c4ab5f` | not run | [p99 19 s](runs/parts-alone-quaydesk.json), 1.79 cores, 281 KB, 1,161 refusals |
| 3, near `3a9305d` | [p99 149 ms](runs/parts-and-common-longview.json), 1.18 cores, 97 KB a client | [p99 332 ms](runs/parts-and-common-quaydesk.json), 1.27 cores, 173 KB |

Each is one run on an 8-core VM, with the node on 3 cores. `2c4ab5f` is the third design with its common views switched off.

**We kept the third.** It is the only one that serves both. But it is **worse than the first on Quaydesk**, which the old engine had been tuned on. The profile is flat: sockets
take 18%, computing and repairing views 16%, making patches 14%, garbage collection 10%, compiling 7% and routing 6%. Seven in ten repairs change nothing.

**A second wrong guess.** We first turned "the projects that I may read" into a list of ids in the query, also when the rule had a branch for public projects. Making one project public then changed every
user's list, and so recompiled all their queries. Longview's p99 was [3.6 s](runs/first-longview.json). With the public branch left in the query, it fell to [0.7 s](runs/public-branch-longview.json) (`9b021fa`). It fell to under 0.2 s in the runs after
each user's share of the cores was made smaller ([580](0580-one-scheduler.md)), though other changes came between those runs too.
