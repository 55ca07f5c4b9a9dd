# A clock that runs evenly

**Problem.** On separate machines, stepping Postgres's clock by 20 s failed promise 12 207 times. It was put down to the lab, unconfirmed.

**The cause.** Every part of the lab followed Postgres's clock, since that stamps the commits. So the times in a history jumped, and a grace period
of 30 s looked like one of 50, or of 10. We had suspected the commit times in `grace.go`, but those are used only for clients that the lab holds up.
One machine shows it: start the lab with `libfaketime` preloaded, which Postgres obeys and Go does not, and rewrite its offset file during the run.

| Tallyboard, 400 clients, +20 s and back, seed 31001 | violations | commit p99 |
|---|--:|--:|
| the lab before | 198, all of promise 12 | |
| the lab after (`a22ef81`) | 0 | 49 ms |

**Options.** Leaving out grace periods that span a step is looser. Timing only the histories by a local clock would leave the waits, the
schedule and the tokens wrong. We chose to make the lab's one clock run evenly, and convert the commits' timestamps instead. No check has changed.

A reading that is over 250 ms off is a step. A commit can come before the reading that shows it, or be stamped before a step and arrive after it.
So a timestamp takes the offset that puts it between the commit before and now, and one that fits none makes the lab read the clock at once.
The report's events name each step.
