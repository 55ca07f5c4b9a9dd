# A lock that meant two things

**Problem.** After a new epoch, all three nodes waited for another's copy, and none made one for 26 to 28 s ([370](0370-the-third-last-check.md)).

**Cause.** A node took the copy lock first, and then went on asking for offers while it held it: for 1 s, or for 10 s if it expected a source.
It expected one if it had ever found the lock taken, and each time that it did so, its 10 s began again. The holder let go whenever its server missed
a ping. So the lock went round among nodes that were only asking, and each took the others for nodes that were copying. In the logs of seed 37112 nobody
began a copy from 22:46:57 to 22:47:45, through two epochs. Even with no further fault, the one failed copy would have cost 10 s.

It got in as the cure for a second copy on starved cores ([023](0023-joining.md)). No test failed a copy while others were waiting.

Reading found a worse case. A node kept the lock until it had caught up. If it was cut off from the log meanwhile, but not from Postgres, all others waited for as long as the cut lasted.

**Options,** the first two on paper.

1. Note in `levada.epoch` when a copy was last finished, and be patient only after that. It says nothing of whether that node still lives.
2. Count the 10 s across turns. They are still spent on a node that is gone.
3. Let the lock mean one thing: this node is copying, or has just begun to offer its copy. Postgres takes it from a node that dies.

**Choice.** 3 (`0cee635`). A node asks first, takes the lock only to copy, and keeps it for 10 s after it has caught up. That is the same patience as before with a
slow source, but it ends with the source. Finding the lock taken changes nothing. Only an offer makes a node wait longer, and a failed fetch ends that.

- A node that has copied gives the lock up after 5 s without a word from any tailer.
- Silence counts only while a tailer is heard. Otherwise, with no tailer running, every node would copy in turn. The price: no node of a cluster begins a copy while none runs.
- A node that followed the last epoch until under 5 s ago asks only once, since whoever has copied the new one must still have the lock.

A source that cannot be reached now costs the next node up to 10 s more. One that freezes keeps the lock for 10 s, as before.
A hundred nodes that start at once still made one copy, in 18 runs of 18 on two cores beside busy loops.

## Where the other seconds went

At a scale where a copy takes 0.5 s, after `lose-slot`: 0.6 s until the tailer tried again, 0.4 s to mint the epoch and notice it, 1.2 s of questions, the copy, and 0.9 s for
the other two nodes. All three were current 3.6 s after the fault. The rest was the clients: each was refused four times on average, and every refusal doubles its back-off, up to 5 s.

When an epoch ends no node is ready, so a refusal helps nobody. For the first 5 s a node now keeps the hello waiting (`ee14e58`). That also leaves the clients spread as they were.

| recovery, s | before | asking once | and keeping hellos | |
|---|--:|--:|--:|---|
| `lose-slot`, Tallyboard | 12.0 | 5.6 | 3.0 | refusals: 1,615, 1,244, 0 |
| `lose-slot`, Quaydesk | | | 3.7 | |
| `failover-postgres`, Tallyboard | 8.0 | | 2.5 | refusals: 1,597, 0 |
| `failover-postgres`, Quaydesk | | | 2.3 | |

Once each, with the seeds of [the table](../spec/node.md), two runs at a time on three cores of a busy machine. A node also used to ask JetStream again whose log it is before each new copy, for up to 10 s if that had no leader. It asks once now.

**`power-cut` is much as it was:** stalls of 17.8 s before, and 13.8 and 18.4 s after. In the first, JetStream took 6.9 s to elect a leader, the nodes waited 3.5 s to be sure of a gap, asking and copying took 1.8 s, and the clients' back-off up to 5 s. I left all of these.

- The tailer could publish before the election. But it learns from the stream how far commits were delivered, which is how it notices that Postgres has lost some.
- A gap could be believed sooner. But a wrong belief costs a copy, which is a minute at scale 1, to save 2 s. The fault makes a gap only by putting the log back 3 s, which a real cut does not do to files that were synced.
- The back-off is what protects nodes that return from all clients at once.

**The 17.5 s of `migrate-no-trigger` did not come again** with its seeds (0.2 and 1.3 s). A migration's recovery runs until commits are on time again, so on busy cores it joins one step's stall to the next. I found no timer in it.
One step is slow by itself: dropping Quaydesk's `message.created_at` held commits for 13 to 23 s in six runs, with the nodes at 1 to 1.5 of three shared cores.
