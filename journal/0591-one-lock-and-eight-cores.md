# 591. One lock, and eight cores

**The problem.** A node with 8 cores should do 3.4 times the view work of one with 2. A loaded node kept only about two busy.

**The cause.** Workers hold the hub's lock only to take a task and to hand in its result, which takes a few microseconds. But Go's mutex puts a waiter to sleep after a very short spin, and waking it takes ten times as long as the wait would have.

**What we changed.** A waiter now spins for up to 50 µs first (`3a02c1f`). On an 8-core VM, `BenchmarkOpeningViews` in `internal/engine` went from 30,000 views a second to 60,000.

**What it did not reach.** In that benchmark 8 cores then did about 2.4 times the work of 2. In `BenchmarkRepairingViews`, whose repairs are tiny, they did no more than 2, because most of such a repair is spent under the lock.
The price is the spinning itself, which is 1 to 3% of a loaded node's processor time.
