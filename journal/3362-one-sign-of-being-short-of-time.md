# 3362. One sign of being short of time

**The problem.** There were about ten definitions of a busy node, and ten ways to send a client elsewhere. Some fought.
The worst counted a node as overloaded if it was 2 s behind Postgres for any reason, and a task had been 20 ms late. So when a machine died while the log lagged, every survivor stopped loading, and refused every hello, even on a spare.

## The design

A node is *short of time* if its own work is 250 ms late, or over 128 clients wait to load. It *has time* if that has not been so for 2 s. How far it is behind Postgres shows a fault, and no load.
For load, a client is sent only to a node that has time. Drains and nodes that are cut off send their clients to any node, as before.

| deleted | what does its job |
|---|---|
| `Overloaded`, with its refusal of hellos and its stop of all loads | Loads always have some turns. Lateness slows handshakes, and [the door](3361-a-door-before-the-handshake.md) keeps the rest waiting. |
| A node is busy if its machine is three quarters full | Its own lateness, which shows if that matters. |
| The hand-over after 10 s to nodes that are busy too | Nothing. Moving a client makes no time. |
| Overflow to a shorter line | A dial that waits at the door is raced to another node. |
| `Strained`, yield, and shares by the pace of bursts | A node that is short of time in three rounds in a row steers its arrivals to those that have time. |
| The doubled delay of patches on a full machine | Nothing. It had saved 0.6 of 24.6 cores, for 44 ms. |

The last two had gains on separate machines, or in a simulation of those, and we could not run that size again. The simulation of three slow nodes among fifteen still ends with each near what it can bear, and sheds nobody.
At first it shed 3,468 clients, since a slow node looked empty whenever it had just caught up. So nobody is shed while a node that has less than its share is busy.

We kept the rule that few clients load at once ([2901](2901-few-loads-at-once.md)), which we did not measure again.

## Measured

Three nodes of one core, with 12,000 clients and TLS. One falls silent while the tailer is paused. One run each, on a shared machine.

| | before | after |
|---|--:|--:|
| hellos refused as `overloaded` | 75 | 0 |
| 99%; all of its 3,900 clients are current after | 8.0; 8.6 s | 7.2; 8.3 s |
| the others' p99 | 2.7 s | 2.8 s |

## Promise 34

A node that is behind hands its clients over within 5 s, to a node that is better off. That took longer beside a node whose machine was full, though it kept up, and no longer does.
A node that is late itself, or has a long line, is not better off for a further client. The open bug's test had asked for a hand-over to such a node too, and for all 8,000 clients to be asked though the other took 50 a second. That is the overload that feeds itself, so a seeded test of the rule above replaces it.

## Two bugs that stay

**An idle client whose node and spare fall silent together leaves after 15 s (SP7).** Nobody is left to tell it, so only a frame every 3 s could show that within 4.8 s.
Before sockets could rest, 6,000 clients took 2,732 heartbeats a second in place of 115, and a third more writes in all ([2720](2720-a-spare-socket-that-watches.md)). The cores were the same, but a phone's radio never rested. A client that is in use still leaves after 2 s.

**A busy machine's death takes as long as its clients' loads (N17).** What fed itself is gone, and what is left is work. Above, two cores did it for 3,900 clients in the 6.3 s after the alarm, beside their own.
At full size, before these changes, a death took 4.8 s on machines that were half idle, against a least time of 4.3. On full ones it took 14.6 s, against 8.5. Only idle cores shorten that.

## A cost that a review found

The weights by pace came with a cap that kept a quick node under 78% of its sockets. An independent reviewer ported that test to the new rules, and quick nodes reached 82%. So they have a little less room for a dead node's clients.
