# F12. An overloaded node understated its lag, and dropped closed queries late

**Found by.** The review of b9051ec.

**How it showed.** Quaydesk with 6,000 clients on one core: the median commit took 19 s while the node said that it was 2 s behind, and closed queries stayed for up to 30 s past their grace period.

**Cause.** We suspected the users' debts, and a first fix for those changed nothing: a trace showed that nobody was in debt. The queue goes round the users, with one task for each in a turn, and `Late` measured one round.
A user with ten tasks waited ten rounds, and a drop stood in that line too.

**Fix.**
- The node reports a running mean of how long tasks have waited beyond their due times, leaving out any time in which their user was in debt, so attackers cannot raise it (`Queue.Behind`). `Late` still paces ticks and workers.
- Once a second the hub looks at how long each group's own news has waited, and that client's beats say so (`hub/lag.go`). This covers a user in debt on a node that is well.
- The patch that ends a grace period is paid from an account of its own, which comes before all others for as long as it has no debt.

In the same run the node now says 3 to 20 s, drops took 0.1 s or less at the median and 2 s at most, and the checker found no violation.

**Tests.** `TestAnOverloadedNodeSaysHowLongTasksWaitAndDropsOnTime`, `TestAGracePeriodEndsOnTimeThoughItsUserIsInDebt`, `TestAClientIsToldHowFarBehindItIsItself`, `TestABeatTellsItsOwnClientsLag` and `TestTheWaitsOfDebtorsDoNotPutTheQueueBehind`.
They count work on a simulated core, and replace a run of the lab that took minutes.

**Cost.** One look at each group a second, and about 250 bytes for each user. An overloaded node turns arrivals away more steadily. It is no faster: its commits still took 20 s, which docs/limits.md lists.

**The attack on the fix.** The original reproduction had no violation. Neither client chooses its node by what a beat says, so a client's own lag cannot make it leave a healthy one.
