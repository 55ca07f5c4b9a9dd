# Testing the TypeScript client

**Answers.** The engine runs the shared corpus, and the random cases that the Go oracle dumps after Postgres has agreed
with them. A case's questions are all opened at the start and kept while the replica moves from one question's rows to
the next, so each answer is checked both fresh and incrementally, along with its identity and the lists left behind.
4,000 seeds (113,793 questions) passed at c7b02a2; `make test` runs 100. Those cases are too small to use up a window's spare
rows, so a second random test compares windows over 300 issues with plain sorting.

**Histories.** Three clients write, change boards, go offline and lose both nodes in turn, recorded only through the public
API and a WebSocket subclass. The lab's checker accepts them: in one run 156 states, 232 shown answers and 180 writes. These
clients run in Node, in memory. The checker's format has no reload and no second tab, so those are tested by assertion.

**Tabs and storage** run in Chromium against a real node, with a trigger that notes every write that Postgres applies.
Tabs are crashed, stopped in the debugger and reloaded while all write. The quota is lowered, the site's data cleared, and
each kind of stored record damaged. Only Chromium has been tried.

**Nearly everything passed the first time**, which proves little, so I broke the client in 13 ways. Eleven were caught.
Removing the check that refuses an overtaken leader's commit was not: in the test of a hung leader, the lost lock stops it
first. Nor was keeping the client's id after the disk filled, since the test reloaded with a network, and the ledger
mended the numbering in time. Each now has a test that catches it.

The tests did find two bugs: a paused tab that never caught up (091), and a fitting schema that erased the notice that
the app was too old for the stored format.
