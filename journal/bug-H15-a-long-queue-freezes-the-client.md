# H15. A long offline queue freezes the client as it drains (open)

**How it shows.** On a busy machine, of 10,000 queued inserts with serial ids 3,689 were left after 40 s, and the client's thread stood still for up to 12.6 s. Of 10,000 mutators 6,282 were left after 46 s, with stalls of up to 24 s.
That misses the promise that writes are settled within 30 s once faults stop. Nothing is lost. The same inserts with ids of the client's own took 12.9 s, with stalls of 0.4 s.

**Found by.** A tester of the clients.

**Cause.** Each patch makes the client replay all its pending writes on the new rows. A node runs one client's mutators one at a time, so there is about one patch for each write, and the work grows with the square of the queue:
1,000 queued mutators were each run 467 times on the device. Once the client knows any real id, each replay also prints, searches and parses the write's body.

**Why it is open.** The square comes from the design, and not from one mistake. Skipping the search would only lower the constant. A fix must show patches less often while replays are costly, or replay only the writes that a patch can affect. Neither was tried.

**Test.** packages/server/test/h15.known.ts counts the replays.
