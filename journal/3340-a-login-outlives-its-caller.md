# 3340. A login outlives its caller

## The problem

One process of Postgres forks for each login in turn, also for a caller that has left. On a core that the app keeps full, that is about 15 a second.
A node had eight places that logged in by themselves, each with a fixed timeout and a retry. Once the queue was longer than those timeouts, every fork was wasted, and the queue stayed full ([FUL1](bugs/FUL1-the-nodes-logins-kept-postgres-shut.md)).

## The design

Package `pghosts` now makes the logins of the write pool, its watchdog, the records, the tailer, the copy and all questions. Only the tailer's visit to a former primary's address dials by itself.

- A login runs in the background for up to a minute. If its caller has left, the connection waits for the next caller of its kind, and is tested before it is handed out.
- Each kind has one login under way at an address. After a refusal it pauses for eight times as long as that took, from 0.25 to 4 s.
- A silent address cannot be told from a slow one, so nothing is given up. The next host is tried beside it after 3 s, or after 1.5 s if it takes no connection.
  Another login begins at the same address at gaps that double from 3 to 10 s, unless the last one that succeeded was slow too. The host that was last the primary comes first.
- A connection for questions is kept for 50 times as long as its login took, up to 30 s. It is dropped when the log names another lifetime of Postgres.
- Processes that wait for the slot, the second tailer's job or the copy lock try on that connection, and the winner keeps it.
- The write pool keeps a connection to a history that its node has yet to follow.

That replaced the write pool's pacing, two kinds of probe for silent hosts, and the records' two pools.

## Numbers

A tailer, 24 nodes, and a standby on one core that 40 connections keep full. The machine was shared, and these are single runs.

| | all clients see a commit after | logins | abandoned | a bystander's worst login |
|---|--:|--:|--:|--:|
| before | never (60 s were watched) | 1,010 | 888 | 22 s |
| logins outlive callers, and questions keep a connection | 28 s | 209 | 1 | 2.6 s |
| and the copy lock is tried on that connection | 24 s | 185 | 2 | 1.8 s |
| with all that follows | 22 s | 153 | 0 | 2.5 s |

Of the 24 s the tailer took 15, and the repair 7 s. Both are chains of logins and cold queries, each with a fortieth of a core.

Six nodes that also stand by as tailers, behind a relay that passes four logins a second, showed what that setting hid:

| | a commit arrives after |
|---|--:|
| as above | over 30 s |
| and the slot is tried on the kept connection | 29 s |
| and a lock lets only one apply as second tailer; a process's pools share what they know of slowness | 19 s |
| and a question waits for the kept connection while another has it | 19 s, with half the queue |

## What lost

| option | why |
|---|---|
| Race all hosts at once | A standby that was split off for a test is a primary too, and a process that has reached a later timeline never goes back. |
| Wait 60 s, and begin no further login | An address that hangs and is then moved, as behind a proxy, would cost a minute. So a hung address still gets a login in 10 s for each kind. |
| Keep one connection for good | Only a new one shows that a name has moved, or that a password is refused. |
| Stay connected to a standby until it is promoted | The address may move meanwhile, so it needs new logins at some rate anyway. |
| Hand the abandoned socket to the next dial | It would work below the driver, but only by comparing startup messages. |

## What it costs

A process no longer returns to an earlier host of the URL while the present one is still a primary, unless a tailer has followed a later timeline there.
A call just after a refusal waits for the pause. Beside a slow Postgres, a changed password or a moved name may be noticed up to 30 s later by a node's questions.
