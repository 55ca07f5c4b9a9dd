# 3361. A door before the handshake

**The problem.** A node on one core loaded 360 clients a second if they came in order, and 90 if 2,400 came. It closed 3,600 waiting dials a second to make room, and each was back at once.
It made 1,400 handshakes a second, most for dials that it then closed or refused. After a restart, under half of its 16,000 clients were back within a minute.

## Options

| | loads | probes | one network |
|---|---|---|---|
| A longer back-off in the clients | no gain | | |
| Accept nothing while the line is long | 257; 354 | wait in the kernel with everybody, and fail | fills the backlog |
| Tell probes apart in the kernel, by address | not built | fail behind a proxy, whose checks come from the clients' address | |
| **Accept every dial, and do nothing more for it yet** | see below | answered | takes its turn |

A failed probe has an orchestrator restart the node, which makes the next crowd. So we took the last.

## The design

A connection's first ten bytes are read. It then waits at the *door* as a file, with no goroutine, while 256 clients that came that way wait to load, or 64 wait for a handshake.

- **The order** is the one that handshakes had: networks with few dials first, then the others in order, and last those that have waited for 1.5 s, newest first. Their clients may be gone.
- **Nothing is closed that might still be wanted,** unless the files run out. A dial leaves after the 12 s for which its client waits.
- **Only those who came by the door count against it.** Otherwise a dead node's clients, who come on their spares, would keep it shut.
- **Whoever is through keeps its place** for as long as the line moves. The refusals after 22 and 45 s are gone, and so is the rule that handshakes come before loads.
- **Probes pass.** Without TLS their first bytes show them. With TLS the node remembers the address and the first record's header of each probe that it has answered, and lets ten such dials a second pass.

## What failed

- **The first door cost a fifth of the core.** Each client races a slow dial after 3 s, so 16,000 clients held more dials than the node had files. It had to close 5,100 a second, at 43 µs each, and each close made a new race.
  A client now stops racing once as many dials have been slow as it has addresses, since the cause is then a crowd. That left 1,100 dials a second, and 7% of the core.
- **Probes that had passed the door starved behind it.** Handshakes of small networks went newest first, and the door kept that queue full. They now go in order while fresh, and probes go first.
- **One allowance for all probers of a network** was used up by clients that looked like one of them.

## Measured

One node on one core, with TLS and 20,000 files. Single runs on a shared machine, in which the same work varies by a fifth.

| | before | with the door | and without the further races |
|---|--:|--:|--:|
| loads a second, in order | 362 | 326 | 334 |
| … with 16,000 clients that keep arriving | **90** | 237 | **278** |
| … handshakes for each load | 16 | 1.0 | 1.0 |
| … probes answered; the slowest | | 39 of 39; 171 ms | 40 of 40; 155 ms |
| 16,000 clients after a restart | 7,406 back after 64 s | all after 40 s | all after 34 s |
| The lab's `storm`, beside 7,000 clients that stay: loads a second | **81** | | **365** |

A load costs more in the first storm than in order, since hardly any client stays whose views it could share. The door's 7% is what is lost against the node's best.
In the lab's storm nobody lost a socket, and the others' p99 stayed under 550 ms. Once it ends, the line is gone as soon as its work is done: in 4.5 s for 2,500 clients.

## What is left

- Earlier clients go on racing, and so cost a fifth of a core while the files are full.
- Under TLS, a prober that shares its address and its TLS library with a storm's clients cannot be told from them.
- Under TLS, a new connection of the HTTP API or of a tunnel waits like any dial.
