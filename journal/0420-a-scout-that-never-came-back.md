# A scout that never came back

**Problem.** Beside hostile clients a group stayed on a former schema for as long as the attack lasted ([370](0370-the-third-last-check.md#two-doubts)).
With Gavel and seed 31027 it happened again: the first two steps of `migrate` took 28 and 29 s, and the second ended only with the load.

**Cause,** found by reading, and then made to happen in a test. A group that no migration holds is served until its scout has opened all its next views. An attacker's
views are costly, so they are parked for the worker for debtors, which rests most of the time. Nothing bounded that wait. Nor was anything else bounded:
scouting starts only while few views are being opened, a second after the last migration, and for 256 groups at a time.

It got in because a scout was thought of as a favour to its client, which could only gain by waiting. The node pays too: every change is cast to each former table.

**No old rule was served.** A changed read rule holds each group that it reaches before that tick is taken, scouted or not. `TestAClientThatStallsGetsNothingByAFormerRule`
now shows that for a debtor who stops reading, opens a query and sends a token. It keeps what it had at the version before, as any client that is offline does.

**The bounds** (fd0f1a5, 7cc5baf).

- A debtor's group is moved on 3 s after its scout set out. It is then held, and loses the queries that hold it for 3 s more, as any debtor does.
- A minute after a migration, all groups from before it are moved on with no scout.
- Each loop moves at least one such group every 4 ms, or in each of its rounds if those take longer, however many views wait to be opened.

With the first of those commits, the same run took 4.3 and 4.5 s for those steps, and at most 6.5 s for any. With both, no step of seed 37103 took over 5.7 s.

**A wrong first try.** The 3 s were for everybody. But an honest group whose next views are slow is then held for them, where it could have been served meanwhile.
