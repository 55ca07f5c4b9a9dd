# N16. A tab gave up its storage behind a transaction that was only slow

**Found by.** At least nine runs of the lab on starved cores ([1251](../1251-the-soak-on-the-flat-engine.md)).

**How it showed.** A tab said that "another tab holds the database", told the app that a write was not kept, and stayed in memory until a reload. In a traced run, the leader's transaction took 27 s, and its page never stood still for over 10 s.

**Cause.** A transaction gave up after 15 s in line, whether the tab ahead of it had stopped or was still at work.

**Fix.** A transaction that has had its turn says so each second on a `BroadcastChannel`, and those behind it then count from zero. One that ends within a second opens no channel.

**Test.** "a tab keeps its storage while a leader that still runs takes very long over a transaction" in packages/client/test/frozen.test.ts. We did not repeat the lab's runs.

**Cost.** A tab now waits for as long as a running tab's transaction takes, as on a disk that hangs.

**What stays.** A tab that runs no timer for 15 s cannot be told from one in a debugger, so the others still [go on without storage](../0906-a-leader-that-sleeps.md), and say so.
