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

**A control.** Nodes were given a write rule stricter than the one that the checker was told. Of 68 rejections it judged all, and found 39 needless.
In a calm run of Gavel it judged 68 of 74, and found none.

**A late drop to a client that lags.** A saturated load process broke promise 12 36 times, with frames lying in its own sockets. A full client now records when its own work may have kept
a frame waiting for over a second. A late drop after that, in frames whose commits do not show the node late, fails the run as not valid. No run passes that failed before.

## The smallest audiences' long samples

Nine runs of the slice had a longest sample of 1.4 to 20 s there, while no `commit_ms` was over 204 ms. Each such sample is also one of `commit_ms`, so the two
could not both be right. **The lab miscounted.** When SQL showed that a row had come into view later ([232](0232-what-let-a-row-in.md)), only `commit_ms` was corrected. Earlier small runs
show it too: 2,290 ms against 190, with 130 such rows. Both figures now take the same answer.

| Gavel, 40 clients, seed 31008; longest sample | `commit_ms` | smallest audiences | counted strictly |
|---|--:|--:|--:|
| before | 92 | 2,832 | 2,832 |
| after | 88 | 15 | 880 |

Only the 200 longest samples in doubt are put to SQL. At the full target all 200 were lifted, so `max` there is still the 201st, and may be too high.

**"A wait as long as a cut"** ([213](0213-what-the-final-runs-showed.md)) has a real cause, as guessed. A node that is cut off from the log stays ready, so a new client is first
given its old version, and then all the commits since. They count from their own times, as the target asks, though that client has waited only moments. The count stays, and the report's events now name the case:
38 times in one run of `cut-node` with a churn of 15% a second. We cannot show that the two earlier waits were of this kind.
