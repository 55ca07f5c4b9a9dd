# 2921. What a crowd is lent

**The problem.** In ten steady minutes of the target, a client took 157 KB, where the release had 105 ([2681](2681-the-target-with-placement-and-spares.md)). In the crash it took 137 to 166, against 103 ([2682](2682-against-the-release.md)).

**We first blamed the spare sockets.** A heap profile gives one 4 KB, most of it TLS's state, and 6 with its room for garbage. Four steady nodes of 8,000 clients took 94 KB a client, and the release 71 to 72:

| | KB a client |
|---|--:|
| live heap, with the spare | 30 |
| room for garbage: half of that, and a loan of 12 ([2563](2563-longer-delays-under-load.md)) | 27 |
| rows in slabs | 23 |
| free room in the heap, the copy's changes, and all else | 14 |

The rest was [crowd mode](2561-crowd-mode.md). From 64 waiting clients on, it put collections off until the garbage was three more times the live heap: 90 KB more for every client of the node.
That suits a death, after which no collection then runs at all. But a node of a full machine can have a short line for minutes, and its heap then grew as far.

**The loan now goes by the line:** 100 KB for each client that waits, which is about the garbage of a resume, and at most what it was. It is worked out again after each collection, and whenever the line has grown by a quarter.

Nodes ran side by side as in [2920](2920-a-node-on-a-full-machine.md), one run for each line.

| a node's peak, MB | before | after |
|---|--:|--:|
| 7,000 clients, and more arrivals than the machine can load, for 50 s | 1,249; 909 | 766; 762 |
| … its cores | 0.94; 0.97 | 0.94; 0.95 |
| 7,500 clients, and 2,500 more from a dead node; two runs | 1,155; 1,147 | 1,108; 1,130 |

**A death's peak stays, on purpose.** It is the garbage of the resumes, and without room for that a recovery took 13 s in place of 9 or 10. To lower it, a resume must make less.
Of its 100 KB, the table of the record's keys is 22, decoding the record 10, reading the hello 28 and decoding that 25.
