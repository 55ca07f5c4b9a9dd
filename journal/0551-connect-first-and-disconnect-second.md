# 551. Connect first, and disconnect second

**The problem.** To move a client, a node closed its socket. The client then dialed another node, waited in its queue, and waited for its views to be opened, all without patches. At 100,000 clients, balancing
did that 1,600 times in five minutes. The lab had a rule that excused those drops. Separately, nearly 5 s of a dead machine's 17.5 s went to noticing that it was dead.

## Handing a client over

| option | verdict |
|---|---|
| Both nodes send patches for a while, and the client switches between two streams | Each patch starts from the position of the last, so two streams would need two replicas, or rules for merging them. Not built. |
| The old node sends the group's state to the new one | The state is mostly views, which the new node must open from its own copy anyway. Not built. |
| The new node opens the client's views under a placeholder group, and then the client resumes as usual | **Chosen** (`1f84203`). Only one socket is ever sent patches, so a hand-over needs no rule beyond those of resuming. |

The client sends `prepare` on a spare socket, while its old node goes on serving it. Once the views are open it closes the old socket and sends an ordinary hello, which skips the admission queue.
It is without patches for one round trip and one tick.

The lab's excuse is gone. A rolling restart now fails if it disconnects any client, and what a hand-over delays counts like any other wait.
Behind HAProxy, with three nodes restarted in turn under 36 clients, the longest wait for a commit or a write was 67 ms.

With 6,000 clients over TLS on three nodes I had only an overloaded machine, with a load of 130 to 200 on 32 cores, so **the bound of 1 s is not shown at that size.** [One run](runs/hand-over-rolling-restart-failed.json), before the engine was rebuilt, failed:
its first restart stalled commits for 0.25 s, but then the lab itself stood still for seconds, commits waited up to 9.3 s, and 2 clients were disconnected. [One on the new engine](runs/hand-over-rolling-restart-busy.json), at `3909f86`,
disconnected nobody, and its longest wait was 1.8 s.

## Noticing a dead node sooner

A shorter heartbeat for everybody would cost frames for every idle client, and a shorter timeout would drop clients whose own network stalls for a moment. So:

- Only an *active* socket, one that has had a patch or sent a message in the last few seconds, is promised a frame every second. An idle one keeps its 3 s.
- After 2 s of silence the client does not hang up. It dials a spare, and leaves only if that connects before the old socket speaks. If its own network has stalled, neither happens, and it stays.

Clients of a frozen node were on another after 2.0 s, where it took 4.8.

**What it costs.** Tallyboard's hot row keeps most clients active. At scale 0.025 with 13,333 clients, heartbeats were 9,400 of 22,600 frames a second, and writing frames was 47% of the node.
A node with an embedded log can have no peers, so it now sends no quick heartbeats (`04043db`). In the small install that took the frames from 8,700 a second to 5,900, and the node from 0.33 cores to 0.28,
in one pair of runs on a busy machine ([before](runs/quick-heartbeats-before.json), [after](runs/quick-heartbeats-after.json)). The second had the worse p99, 146 ms against 78. A cluster still pays. `--beat` trades that cost against the time to notice.

## A node that loses clients to itself

A client with one address dials its spare to the very node that it suspects. If that node has only paused, it wakes to thousands of spares, and any that it answers before the client's heartbeat costs that client a sound socket.
So a node that has been 750 ms late with its frames refuses spares for 2 s (`dc23e5c`). That also covers a pause that all nodes share.

One node with 8,000 clients, no TLS, frozen for 1.7 s; five alternating runs on a busy machine:

| | clients disconnected | spares refused |
|---|---|---|
| before | [0](runs/spares-before-1.json), [75](runs/spares-before-2.json), [94](runs/spares-before-3.json), [3](runs/spares-before-4.json), [45](runs/spares-before-5.json) | |
| after | [0](runs/spares-after-1.json), [0](runs/spares-after-2.json), [0](runs/spares-after-3.json), [0](runs/spares-after-4.json), [0](runs/spares-after-5.json) | 4,100 to 4,700 |

**A wrong guess.** I made that change after [a run](runs/spares-first-sign.json) in which 6,943 of 13,333 clients were dropped, on a machine with a load of 138 on 32 cores, and its commit message blames the spares for all of them. I could not reproduce that.
With the node held to about 3% of its cores for 6 s, 5,700 to 6,700 of 8,000 clients left, with the change ([1](runs/spares-starved-after-1.json), [2](runs/spares-starved-after-2.json)) or without ([1](runs/spares-starved-before-1.json), [2](runs/spares-starved-before-2.json)): they had heard nothing for 4.8 s. With about a tenth, the two runs before lost [0](runs/spares-tenth-before-1.json) and [5](runs/spares-tenth-before-2.json), and the two after [4,142](runs/spares-tenth-after-1.json) and [0](runs/spares-tenth-after-2.json).
Of those 4,142, the node itself sent 3,822 away, as a [starved node](0300-a-beat-must-mean-something.md) is meant to. With TLS and a freeze of 2.5 s the change made no difference either: [242](runs/spares-tls-before-1.json) and [125](runs/spares-tls-before-2.json) left before it, and [200](runs/spares-tls-after-1.json) and [116](runs/spares-tls-after-2.json) after, about as many as were idle and so met the 4.8 s.
