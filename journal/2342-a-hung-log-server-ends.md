# 2342. A log server whose disk hangs ends its process

## The problem

While the disk of the stream's leader hung, the slot was not confirmed, although two of three servers were well ([RE5](bugs/RE5-a-log-leader-whose-disk-hangs.md)). We had believed that no election took place.

## The cause

A dump of the goroutines showed the leader inside a write to Raft's log, with Raft's lock held. In 3 of 3 runs, the other two had a new leader. But the old one needs that lock to learn it, and its routes were well. It went on answering publishes, with "wrong last sequence", and sooner than the true leader could store them.
If it also led the cluster's metadata, requests for the account's state failed through all three servers.

## The options

| option | why not |
|---|---|
| Step down, lame duck mode, or a shutdown. | Each takes the lock that the hung write holds. |
| Have the tailer wait for every answer, and believe the best. | It mends only publishes. Reads, and the metadata, would each need a cure of their own. |
| Put a relay of ours in each route, and cut that. | Every batch would cross two more sockets, and gossip and TLS names would need rewriting. |
| **End the process.** | Chosen. A dead server, and a paused one, were already survived. |

Each second, a server of a cluster asks its own JetStream for the stream's state, which takes those locks. If that has not returned for 20 checks, it asks the others, over core NATS, whether theirs has. It ends only if a majority is well without it.
When shared storage hangs for all, nobody ends, and live batches go on.

We write no probe of our own to the disk. A large flush by the node's copy could hold that up, and JetStream already writes several times a second.

A node that carries the log ends with its server, since its copy is on the same disk. A NATS of the user's own is beyond this: there the tailer's log, `levada status` and doctor say that nothing is stored.
