# A thousand readers

**Problem.** A thousand readers at 3,000 commits a second overloaded three 2-core log servers, with batches 5 ms apart and with 50
([750](0750-earlier-runs-of-the-target.md#growth)). Reading the code gave four ways in which being late made more work:

1. A reader dropped each live batch beyond a gap and fetched it later, so it was sent everything twice, and its gap grew while it waited.
2. A question to the tailer that timed out became a search of the stream, which is some tens of fetches.
3. Nothing bounded all readers' fetches together, and retries came at a fixed pace.
4. A new tailer sent its whole replay to everyone, at full speed.

**Choice** (`9e9d7a0`).

- **The tailer counts its listeners,** who each say so once a second, and keeps to 20,000 messages and 500 MiB a second for all of them. Up to 100 nodes nothing
  changes; a thousand get a batch every 50 ms. A commit in a quiet time still goes at once.
- **A reader keeps 8 MiB of what comes beyond a gap,** and asks only for the gap.
- **The tailer gives turns:** 64 MiB a second from its memory, and 32 from the stream, so a reader that missed one batch never waits behind one that missed an hour.
  One that is refused is told when to come back. Those who have begun finish first: with equal shares a thousand would each get less than the log grows by.
  A reader goes to the stream without a turn only when no tailer is there, and backs off with jitter.

**Better compression was not worth it.** Of 297 kB a second of Tallyboard's commits, in batches of about 60 ms, S2 leaves 207, and zstd 163 to 169.
Shortening the log by a fifth does not change what it can feed, and the bytes are probably the generator's random text.

**Our own new mistake.** The first local run collapsed. The process with all the readers was short of cores, took its own delay for a silent server,
and listened on a second one too; and as it answered the roll only when it had heard something, batches shrank. One server sent up to 33,000 messages and 174 MB a
second, instead of 7,000 and 75. Now needless moves make the next slower, up to 1.2 s, and the roll is always answered (`eccd338`).

**On one machine,** shared and overloaded, with the readers alone needing 4 cores. Each server sent about 7,600 messages and 70 MB a second, on 0.4 cores.
In each of these five runs every reader got the same commits. Their waits say more about the machine than about the log:

| 1,000 readers | p50 | p99 | a real node's clients meanwhile, p99 of a second |
|---|---|---|---|
| in one process, twice | 53 and 75 ms | 1.8 and 7.0 s | 65 to 166 ms |
| in eight | 51 ms | 0.4 to 1.0 s | 78 to 117 ms |
| a log server frozen for 8 s, with 40 to 170 threads waiting for 23 cores; twice | 1.1 to 8.4 s | 10 to 28 s | up to 2.0 s |

Two earlier runs, of 1,000 and 400 readers that got only one or two cores, did not finish.

**On separate machines it works,** with no flag: eight machines of 125 readers, and the same three 2-core log servers that had failed. Once each:

| | p50 | p99 | longest | the nodes' clients |
|---|---|---|---|---|
| in peace | 46 to 52 ms | 81 to 87 ms | 431 ms | p50 from 60 to 92 ms; p99 unchanged, at about 300 |
| one log machine cut off for 15 s | | 120 to 140 ms | 661 ms | worst p99 of a second, 490 ms |

All readers got the same commits. The log's machines were busy on 0.85 to 1.2 of their 2 cores, with their tailers and the network's tunnel.
We do not know which of the four causes had mattered most. A thousand readers that are all far behind at once have only been simulated, in `turns_test.go`.
