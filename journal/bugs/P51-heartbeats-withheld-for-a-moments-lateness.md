# P51. A node withheld heartbeats for a moment's lateness

**Mended for migrations, and still open** for a node or a link that really stands still.

**How it showed.** In `migrate-no-trigger` on Quaydesk, three clients heard nothing for 2 s and left their nodes. The nodes had withheld four heartbeats, and the load processes lagged by 470 ms.

**Found by.** [The soak](../0820-the-soak-on-the-present-core.md).

**What we did.** We built a node that logs each silence of over 1.6 s on an active socket, with what had become of its heartbeats, and repeated the run on few cores of a busy machine.

| cores | the load's lag at p99 | silences that the node logged | clients that left |
|--:|--:|---|--:|
| 4 | 0.3 s | none | 0 |
| 3 | 1.0 s | 2, of up to 1.8 s, both with withheld heartbeats | 0 |
| 3 | 1.8 s | 6, of up to 1.9 s, all with withheld heartbeats | 19 |
| 2 | 2.4 s | 251; all 28 of over 2 s had withheld heartbeats | not counted |
| 3, with the fix | 1.0 s | 1, of 1.63 s, with none withheld | 1 |

The table leaves out three sockets that were blocked, most likely the lab's slow readers. Only the runs with a lag of 1.0 s also timed the silence after an idle client's message.

**Cause.** A node that uses under a third of a core [sends no heartbeat to a socket that it owes a drop or has yet to hear](../0300-a-beat-must-mean-something.md), however briefly. That rule was made when a client waited 4.8 s.
An active client now waits 2 s for a heartbeat that is due after 1.4, and each round that is withheld takes 200 ms of the difference. A small node is always under a third of a core, and on busy cores a message can wait for hundreds of milliseconds.
One withheld round and the load's 470 ms add up to the 2.07 s that the soak saw.

**Fix.** The node withholds a heartbeat only if it has not found the socket served in the last 1.2 s. It looks 0.8 s before a heartbeat is due, so that it knows. A node that wakes from a freeze has no such look, and withholds at once, as before.

**Test.** `TestAMomentsLatenessCostsAnActiveClientNoHeartbeat`. Without the fix, its heartbeat comes after 2.2 s. The tests of a starved node are as they were.

**Cost.** A node that is really starved may send one more heartbeat, and so keeps a client up to 1.4 s longer. A node under a third of a core makes one more system call for each heartbeat.

**What is left.** In two runs, clients left although no node had logged a silence of 2 s. The load lagged by 1.0 and 1.8 s in those, so the frames had most likely arrived and not been read, or the clients' own messages had not yet left.
We did not prove that, and changed nothing in the clients. `lab/known/p51.sh` stays, and shows this only by chance.

**Narrowed again.** The Go client no longer leaves a node whose frames it has yet to read (`TestAClientDoesNotTakeItsOwnPauseForItsNodesSilence`). [1053](../1053-overload-attacks-and-upgrades.md) has the runs, which still fail.

**A search for a wrong decision.** We read the rule for withholding again. It applies only to a socket that has gone unserved for 1.2 s on a node that is not at work, whose client should leave. In two rolling restarts and a cut, with 1,000 clients on three cores of a busy machine, none took its node for silent. We changed nothing.

**The rest was in the lab.** We had the clients log each departure, and the nodes each silence of over 1.7 s on an active socket. In one run nine healthy clients left, several from all three nodes within 50 ms, and no node had been silent.
The heartbeats that nodes withheld in another run were all for two sockets, each owed a drop for seconds while its node was idle, as a slow reader's is. We had first suspected those.
The Go client looks for unread input under its connection's wrappers, by their method `NetConn`. The wrapper through which the lab records its full clients had none. So the mend above had never applied in the lab.

| three cores of a busy machine | the load's lag at p99 | healthy clients that left |
|---|--:|--:|
| before | 1.6; 1.0; 0.8 s | 12; 8; 9 |
| with the method | 2.7; 2.5; 2.0 s | 0; 0; 0 |

`Options.Dial` now says so, since an app's own wrapper has the same effect. The soak's runs of `migrate-no-trigger` remain the test under load.

**What stays open** is the slack itself. An active client's heartbeat is due after 1.4 s and it leaves after 2, so a standstill of a second costs sockets. `lab/known/p51.sh` now makes one. More slack needs another way to notice a death.
