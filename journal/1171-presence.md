# 1171. Presence

## The problem

Apps kept "who is here" in a table. Closed tabs stayed "typing", each move of a cursor cost 640 bytes of WAL, and a real edit waited 8.6 s behind 900 moves that had been queued offline.

## The design

**A room is a row, and its rule is one more of that table's rules.** So storing, applying, migrating and restoring the rule needed no new code, and the key has a type: `1` and `1.00` name one room.
The gate is an ordinary view: "this row exists, and meets both rules". It has a task of its own, so no patch waits for it.

**Everything is soft state.** There are three hops: from a tab to the leading tab, to a node, and to the other nodes. Each may lose messages, and each heals in the same way.
News is numbered, a gap asks for the whole room, and a source that is silent for 7 s is forgotten. So the leading tab only passes messages on, which is 200 bytes of the gzipped main bundle.

**The node calls the roll, and seats answer.** A timer in the client would not do, since browsers slow a hidden tab's timers to one a minute. A WebSocket ping would not either: it says nothing of one frozen tab among several.
An answer also says how much the client has read. That bounds the news ahead of a patch on a slow network to 16 KiB or two messages, where the kernel's buffers would take megabytes.

**A member has the same id on every node,** made from its user and a name that its client draws. The higher sequence number wins, so a client that moves replaces its own ghost at once.

**Presence has a budget.** A room's text is encoded once, and queued behind patches. All rooms together get a 32nd of the cores, at the scheduler's prices. Each busy room gets an equal part, so a large room slows down before a small one does.

## What was not chosen

None of these was built.

| option | why not |
|---|---|
| Rooms with free names and params, in a setting of their own | It needs its own storage and migration. An app can use a workspace's row for a room that belongs to nothing else. |
| One node owns each room | The size limit would be exact, but the owner's death would need an election. As it is, nodes that fill a room at once each take out their own latecomers. |
| JetStream's key-value store | Each move would be replicated and stored, beside the log. |
| Send each move at once | Fifty members at 20 moves a second are 50,000 frames a second. Gathered for 25 ms, they are at most 2,000. |

## Numbers

The scene `presence` of lab/blackbox has three nodes, three log servers and a proxy on each link. Its fifty TypeScript clients share one process, on a busy machine. A move that is skipped counts until a later one shows.

| ms | samples | p50 | p99 | most |
|---|---|---|---|---|
| from a move to each other member | 729,410 | 30 | 54 | 61 |
| from a commit to those clients, while all are still | 18,900 | 4.9 | 10.4 | 13 |
| the same, while all move | 35,200 | 4.6 | 9.4 | 13 |

Nearly all of a move's time is the two gaps of 25 ms, one on each node.

| after | every client showed the right members, moving, in |
|---|---|
| a user's access is revoked, or granted | 0.1 s, which is how often the scene looks |
| a node is killed; paused | 7.1 s; 7.5 s. That is the lease of the one client that knew no other node. |
| a log server is paused | up to 1.5 s |

## What it does not do

A revocation reaches a room as a commit reaches a view. On a node without news from Postgres, rows stop but cursors would go on, so such a node closes its rooms after 10 s.
Likewise a seat is taken out if its own gate falls far behind.
