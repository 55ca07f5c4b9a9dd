# 2543. A few rejected writes dissolved the shared transactions

**The problem.** One run of Roarstand in three had 34 misses, and a first load that never came, although its commits and opens were only a little slow. Nothing else of that run was kept.

**The wrong guess** was that a user in debt had starved on a full node. That can happen, and is mended ([2541](2541-no-round-waits-for-a-large-change.md)). But in six traced runs, with the node on three, two and one cores, nothing was missed, and the latest patches that we looked at were no debtor's.

**What it was.** The lab counts a first load as missed if it finds no idle client to replace in 20 draws. A Roarstand client writes every 7 s, so that needs nearly all of them to have had a write waiting for over ten seconds.
We saw just that in the third of three runs of `cfea3f0c`, on cores that other work shared. It had 183 such misses. Writes took 30 s at the median, while commits took 1.7 s and opens 1 s.

The node needed [shared transactions](1072-writes-that-share-a-transaction.md) to keep up, and had given them up:

1. One of Roarstand's writes in a hundred is rightly rejected. Each failed its group, whose other members then ran alone, and halved the size of groups.
2. Below half of the full size, a write that found the open group full ran alone too.
3. In a backlog, that group waited for a connection behind thousands of such writes, and stayed full all that time. So the size could rise by only one for each pass through the backlog.
4. A group that took over 50 ms on the node's clock kept all its members out of groups for up to 10 s, even if the time was the node's own lateness.

We did not trace those steps in the real run. We have them from a simulation of the real code for groups and places: 1,000 writes a second, on 8 connections that each take 20 ms, with one write in a hundred rejected at random.
Its 20,000 writes took 19,773 transactions, and the last waited for 29.5 s. With the rejections evenly spaced it kept up, which is why the fault comes by chance.

**The change.** A group runs again without a rejected member, up to three times. A rejection takes one from the size, where a wait for a lock still halves it. Writes go alone only below a size of four.
A group that kept its deadline in Postgres was not slow. The simulation, `TestAFewRejectedWritesDoNotDissolveTheGroupsOfABacklog`, now keeps up with one in 25 rejected.

**What it costs.** Postgres does a group's earlier writes again for each rejection, and the rejected write waits for its group. Writes on tables with triggers share nothing, so they can still fall behind.
