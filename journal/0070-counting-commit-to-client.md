# Counting commit to client

The rule is one sample for each commit in a patch's span that touched one of its rows. Taken by the letter it measures
things that no user waits for. A quiet client's span is long, since it gets no patch while it has nothing new. A row that
was edited four seconds ago, out of its sight, and now moves up because the row above was deleted, would count as four
seconds late.

The slot cannot say which commit let a row in. We saw three ways to go on.

1. Count the last change of every row that enters. Simple, never too low, and wrong in the case above.
2. Count only the patch's newest commit for such rows. That hides merged patches, which the rule is there to show.
3. Count what was certainly owed: every change of a row that the client held, and every row that was created. From the
   first of those on, the patch was due, so an entering row's later change counts as well. An earlier one does not.

We report the third as `commit_ms` and the first beside it as `commit_strict_ms`, so that nobody has to trust the choice.
So far it has not mattered. At abc3e2b, on a busy machine, the first gave 1 more sample than 53,765 on Tallyboard
(3,000 clients, 30 s) and none more than 48,286 on Quaydesk (2,000 clients, 16 s), with the same p99.

An update that leaves a row as it was needs no patch, and would turn up, seconds old, in the span of the next real change.
The slot gives each row's new values, so the lab compares hashes and skips those. The same hashes let every client, not
only the recorded ones, compare each row that it holds with the last commit when it stops. That is how "an update that
never arrives" is found. A row that should have entered and never did is found only by the checker, for the full clients.

**A miss is a sample of 60 s.** Counting misses in a field of their own would let a run that drops 5% of its clients show a
fine p99. The first run with three nodes showed what this is worth: its maximum was 60 s, because the balancer had handed
over 20 of 1,000 clients during a ramp of one second. It now waits for an imbalance to last. The price is that a small run
with hand-overs looks far worse than it felt: after a rolling restart with 600 clients, p99 was 60 s, and the slowest real
delivery in the restart took 183 ms.

**A wrong guess.** We took every lost socket within 10 s of a fault as part of its recovery, because a silent failure takes
clients about 5 s to notice. A killed node then seemed to take 6.6 s to recover from, while no commit had waited longer
than 0.7 s: the rest was the survivors evening out their load. Hand-overs now belong to a fault only while it lasts.
