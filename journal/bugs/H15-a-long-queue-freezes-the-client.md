# H15. A long offline queue froze the client as it drained

**How it showed.** On a busy machine, of 10,000 queued inserts with serial ids 3,689 were left after 40 s, and the client's thread stood still for up to 12.6 s. Of 10,000 mutators 6,282 were left after 46 s, with stalls of up to 24 s.
That misses the promise that writes are settled within 30 s once faults stop. Nothing is lost. The same inserts with ids of the client's own took 12.9 s, with stalls of 0.4 s.

**Found by.** A tester of the clients.

**Cause.** Each patch makes the client replay all its pending writes on the new rows. A node runs one client's mutators one at a time, so there is about one patch for each write, and the work grows with the square of the queue:
1,000 queued mutators were each run 467 times on the device. Once the client knows any real id, each replay also prints, searches and parses the write's body.

**Fix.** While over 64 writes are unsettled and the node has some to work on, the session lets patches gather before it commits them: for a millisecond for each write in the queue, and at most a second. It commits at once when the node
has settled all that it was sent, so writes that wait for each other's ids do not wait for the timer.

With 10,000 writes on a busy machine, and the backend in the client's process, 30 s settled 8,903 inserts with serial ids in place of 3,679, and the longest stall fell from 12 s to 0.26 s. They settled 1,568 mutators in place of 99, with stalls of 0.4 s either way.
1,500 inserts of which every second used the id of the one before took 18 s, and 16 s before.

**Test.** `packages/server/test/long-queue.test.ts` counts the replays.

**Cost.** While such a queue drains, the device shows others' changes, new queries' rows and outcomes late. H162 has since cut the wait to half a second, and removed it for a queue that is stuck. The figures above are from before that.

**Still open.** A node runs one client's writes one at a time, and a mutator takes a request and several round trips to Postgres. So 10,000 mutators still take far over 30 s (`h15.known.ts`).
Writes that each wait for an id still replay the queue once for each. Replaying only the writes that a patch can affect was not tried.

**Later.** Row writes are saved [in batches](../1072-writes-that-share-a-transaction.md), and mutators share a request. The test stays open: its 10,000 mutators each wait 5 ms, so only running them side by side could pass it.
We did not build that. A mutator could then call another service before the write ahead of it had been saved, or for a write that had been saved long ago.

**Now.** The waits are [the same in any backend that keeps order](../../lab/plain/ordered-queue.sh). The test keeps only [what a mutator costs by itself](../2410-trying-the-mutator-runtime.md).

**After the backlog of row writes was fixed** ([3341](../3341-fewer-connections-for-a-busy-postgres.md)) this stays open. On four shared cores, with the client and the backend in one process, a queue of 3,000 took 4.1 and 4.7 ms for each mutator.
Three round trips with an update and a commit took 0.3 ms there. So 10,000 need over 40 s, and the 30 s allow 3 ms. One client's mutators run one after another, so neither more connections nor larger groups can help.
The step that [2580](../2580-what-a-mutator-costs.md) leaves, a flat claim, would save about 0.2 ms. We did not profile the rest again.
