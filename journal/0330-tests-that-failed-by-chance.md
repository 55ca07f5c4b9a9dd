# Tests that failed by chance

A submission was refused for two races in the tests. So we ran everything again and again: from fresh clones, on one, two and four
cores, beside busy loops, shuffled, with 32 threads and with the race detector. Other work kept the machine busy throughout.

## What failed, and why

| | cause | whose fault | commit |
|---|---|---|---|
| Two healthy clients were dropped for 8 s | A starved node holds a socket's frames until it has sent an overdue drop. With 4 KiB held the socket was busy, and a busy socket is sent no patch. Seen once; the cause is from reading, and its test failed before the fix. | the node | 64e9726 |
| No epoch could start after a failover | An unlogged sequence is a page of zeros on a promoted standby, in Postgres 15.18 and 17.10, unless the standby happened to flush it. | the tailer | 2bbeaaa |
| The heap was not in its mapping, 1 in 400 | Reading the list of mappings grew the heap, and the list's own address was looked up in it. None in 2,000 afterwards. | the node, harmlessly | 6a84a17 |
| The status did not say why a node waited | The collector of records wakes at a random time, and its warning displaced the one about Postgres. | the node | 4a9acd5 |
| A folder was still locked after its server had closed | Another test was starting a process, which holds every open file until its exec. The log and the copy now unlock before they close. Seen once; the cause is from reading. | the node, harmlessly | |
| A run had no figure for cores | The monitor read every process once for each Postgres server on the machine. | the lab | 231ba52 |
| "Wiping the log had no effect" | A dropped slot counted as recovered once the nodes were current, which they could be in the old epoch. Seen once; the cause is from its logs. | the lab | 42fdc27 |
| The hot row reached 59 of 60 | A client was being replaced. | the test | 0f9fa91 |
| The guide's button never appeared, in 2 of 3 runs on two cores | Probably Vite missing an edit that came during the reload for the one before. The page now stays away while its files change. | the test | 651325c |
| A fill never ended | The test had stopped reading the stream, and a fill goes no faster than that. | the test | 1dc7547 |
| A click did nothing | Probably Suspense moved the button between the mouse's down and up. | the test | 1dc7547 |
| A lab run stood still for 4 s on two cores | See below. | the tests | 711ec68 |

Reading found one more kind, which we never saw fail. Postgres and several servers took a port that the kernel chose, and the kernel
may give that out again while the server is down. All now reserve theirs in `internal/ports` (3bc97a3).

**The standstill** looked like too many tests at once. A profile showed seven Postgres backends with 85% of both cores. One test had put
a million rows into the shared server, and every other test's slot read through them. Linux can share the cores out by session, and each
backend starts a session, so all tests together had the share of one backend. That test now has its own server, and each lab run its own session.
That left less for the other tests, and the log's then stood still for longer than a tailer waits. Such packages now run after the lab's (70e80e4).

## A machine with nothing on it

With the system's Postgres and Chromium hidden, empty caches, and a checkout that only root may enter, the lab would not start: the
Postgres that we install has no lz4. And Chromium was to come from Playwright's own servers, which a build machine may not reach. It now
comes from the npm registry, as Postgres does. Such a run then passed, in 12 minutes on two cores.

## Time

On two cores `make test` is bound by the processor: they were idle for a sixth of it. The same work cost up to a quarter more when the
machine was busy, so only runs side by side compare. Those took **540 s before (86ef3ec) and 487 s after (09d3abe)**, and the latter has four more
tours of faults and many more tests. We had aimed for two minutes less. With the packages parted, two runs took 476 and 589 s, so a busy
machine with two cores comes close to ten minutes.

- A headless build of Chromium in place of the whole browser: the TypeScript tests fell from 108 to 66 s.
- Servers start from a copy of what `initdb` made: 0.04 s in place of 0.42, for over a hundred servers.
- The binary is built once, vetting is left to `make lint`, and more of the tests that wait run at once.

Keeping one connection for a test's own statements saved 2% and was dropped: the short-lived backends are the product's own. Postgres
is still two fifths of all the work, with nothing that stands out.

Every few runs found something new, to the last. So more remain, most likely on two busy cores.
