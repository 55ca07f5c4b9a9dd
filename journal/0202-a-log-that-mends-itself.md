# A log that mends itself

**Problem.** After a power cut of all three log machines the stream stored nothing for two minutes, the slot went unconfirmed, and
`levada status` said that all was well ([160](0160-the-last-check.md)).

**Cause.** Our servers synced once a second, and we took that to cover everything. It covers messages. JetStream writes the stream's
description without a sync, so all three came back with an empty checksum for it, and did not open the stream that their Raft
logs spoke of. Raft also assumes that what it acknowledged stays.

**Imitating it.** A test copies the servers' files twice while they work, and puts back each file as it was, or older, or cut short, with or without
that empty checksum. It gives the same messages as the real cut. Of 16 cuts before any change:

| | |
|---|---|
| the slot was confirmed after 6 to 13 s | 8; in 3 of them a replica was still behind 10 s later |
| not after 70 s | 5; in one, the test's tailer had also given up |
| a server refused to start, for a corrupt snapshot | 3 |

There were at least three ways of being stuck: a leader that refuses each batch, no leader, and a replica that resets itself for ever. So we
did not look for a cure for each.

**Choice** (`e339125`).

- **Prevent it:** our servers now sync each write. The stream takes 20 messages a second and no client waits for them. This part is reasoned
  from JetStream's source; the test cannot show it, since it damages files whatever was synced.
- **The tailer replaces a stream** that has not grown for 15 s while JetStream itself answers. Time in which a leader refuses counts
  threefold. The wait must be longer than an election, which took up to 9 s, because replacing costs the history: a node that was down must then take a new copy.
  Each replacement that does not help doubles the wait.
- **A server empties its own folder** if JetStream calls it corrupt at the start, or if its replica has gained nothing for 10 s while the leader's
  grew. That growth shows that the others are a majority without it. We compare sequences, not the text of its complaints, of which we saw four kinds.
- **Status, the page and `levada_log_storing`** go by the time since the stream's last message. Heartbeats make that under a second.

Of 24 cuts after, on a busy machine, all healed. The slot was confirmed after 6 to 34 s (median 12), of which the first 6 are an election
and the usual delay of a confirmation. Ten replaced the stream, and four emptied a stuck replica.

**Not tried:** three streams of one replica each, with no Raft at all. Readers verify everything, so it would be sound, but on a user's own cluster we cannot choose where streams live.
**Not covered:** damage that leaves JetStream's own group without a leader. None of the 40 cuts did that; status would say that JetStream does not answer.

**Afterwards.** That test failed once, in a full run. Just after the stream was replaced, one server could not open the new stream's first file, probably because JetStream
was still removing the old one's folder. It calls that a critical write error, and the replica then only looks on until a restart. Our watch for a stuck replica did not
notice in 60 s; I do not know why. The other two went on storing. We had restarted a server for such an error only if it named a full disk, and now do for any. 24 further cuts did not meet
the race, so the remedy is tested only by its message. [431](0431-a-replica-that-answered-for-its-leader.md) has the reason, and another remedy.
