# Needless noes, and an honest verdict

**Problem.** A node that rejected every write, or reset every replica at each reconnect, would have passed the checker. And a run in which 38,943
updates never arrived printed "passed".

**The verdict.** The target fixes the exit code: 0 unless a promise of correctness is broken or the run is not valid. So there is a third word. `MISSED` lists
the misses and the bounds, with their figures. A failure window excuses only what a fault is meant to cause: lost sockets, resyncs and refusals. An update that never
arrives is never excused.

**Rejections** (promise 69). The obvious test, whether SQL allows the write at the commit of its rejection, gives false alarms: the node checked the rule earlier,
and a right can go and come back. We know only that it checked between the sending and the rejection. So SQL is asked at the start of that span, and again after each
commit that changes the row or a table that the rule reads. A rejection is needless only if every answer is yes. An honest one nearly always ends at the first
question. The span starts 2 s before the sending, and no later than the client's version then, since a client can see a commit before Postgres's other sessions do.

Whatever is not certain is left unjudged, and the report counts the rest. `constraint` is never judged: that would mean running the write, with its triggers and
its defaults, in a database that is being replayed. Nor are refusals, as a budget cannot be derived from the documents.

**Resyncs.** The protocol gives two reasons for a reset, no `held` and another epoch, and one for `bad_resume`. Any other is now a violation, for every
simulated client's resets too, unless the schema changed meanwhile. So is a new epoch in a run with no fault that ends one.

CONTROL

## The smallest audiences' long samples

Nine runs of the slice had a longest sample of 1.4 to 20 s there, while no `commit_ms` was over 204 ms. Each such sample is also one of `commit_ms`, so the two
could not both be right. **The lab miscounted.** When SQL showed that a row had come into view later ([232](232-what-let-a-row-in.md)), only `commit_ms` was corrected. Earlier small runs
show it too: 2,290 ms against 190, with 130 such rows. Both figures now take the same answer.

SMALL
