# REC3. Clients rested though no alarm could come

**Found by.** An independent tester who checked a record of requests against the promises.

**How it showed.** After a one-way cut of a node's peer port, its death left its clients stale for 14.5 s, in place of 1.7.

**Cause.** The others took it for silent already, and so raised no second alarm. It asked only whether it heard them.

**Fix.** A pulse names the nodes that its sender has lost. A node counts on no such watcher, and gives those clients quick heartbeats.

**Tests.** `TestANodeCountsOnNoWatcherThatTakesItForSilent`, `TestAClientDoesNotRestOnceItsWatcherHasLostItsNode`.

**Cost.** None.
