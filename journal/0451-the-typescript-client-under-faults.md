# The TypeScript client under faults

Every run with faults had used the Go client. The TypeScript one, which is what an app has, had met the checker in one test, with two killed nodes.

## How it takes part

We could have taught TypeScript to read a workload, or made it one more kind of the lab's device. The first repeats the lab. The second needs
the protocol's query ids, which this client keeps to itself. So the lab decides what a dozen **guests** do and tells a program, which records their
histories (`1478dd4`, [the orders](../lab/README.md#guests)). The checker did not change, and a client in another language can come in the same way.

A history is of one client, but two tabs share a socket and their writes, and are at different steps. Each tab therefore gets its own history, with the
frames and writes of both. A tab posts each line and waits for the answer, so the lines have one order and a crash loses none. That slows the
tabs, which may hide some races. A tab also learns of all earlier writes before it makes one, since a history has no words for a gap.

To see that this can fail, we planted two bugs at once: rejections were not stored, and a settled write was not taken back. A run of 15 s had 109 violations,
of promises 1, 9 and 18.

## What it found

Faults of nodes, links and Postgres found nothing. All four bugs are about a tab or a socket that comes back late. None showed a wrong row, but three stopped sync.

**A leader that woke was not synced** (`ead24ba`). This came in the first run in which tabs were frozen. A frozen leader loses its lock, and the new one never got its
queries, so its lists stayed partial and stale until it opened another. The test of a hung leader had both tabs on the same query, which hid this. We
guessed that it had heard of the election while it still took itself for the leader, and had it give its queries on losing the lock.

**Nor was a tab whose leader had stood still** (`d872c9b`). The 18th run after that showed the guess to be wrong. A leader was frozen for two seconds, too short to
lose its lock, and never learned of the queries that the other tab opened meanwhile. A bare listener showed why: Chromium drops what is posted to a tab that
its debugger has paused. We have not tried a tab that the browser itself freezes. Each tab now gives its queries whenever the leader answers its ask, every two seconds while it is in
view, and the leader ignores a list that it has. That replaced the first fix.

**A leader that woke told its app that it had stopped,** for a moment, because it read `replaced` on its old socket. Had it dialed before it learned of its loss, it
would have stopped the new leader for good. A session now waits a second at the first `replaced`, and stops at a second within a minute.

**A late hello stopped a client for good** (`b96813f`). We found this by reading what `replaced` does, and then made it happen. A client gives up a
socket whose hello is still on its way, and connects to the same node again. The first hello arrives, and the node ends the good socket as `replaced`.
The Go client would stop likewise. We mended the node, which serves both: a socket that was accepted later than the hello's own is told to retry.

[docs/faults.md](../lab/fault/README.md#the-typescript-client) has the runs.
