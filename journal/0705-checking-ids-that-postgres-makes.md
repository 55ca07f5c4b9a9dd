# 705. Checking ids that Postgres makes

**Problem.** An insert may leave its key to Postgres, and later writes may use its temporary id. Only fixed tests covered that. The lab's checker could
not: it expects each write to be sent and committed with the values that the app gave.

**Where the checker gets the real ids.**

- *From the outcome that the client reports.* A client sends a waiting write before it reports the outcome of the earlier one, so each history would have to be read twice.
- *From the commit's inserts, by their order.* A trigger that inserts into the same table would shift that order.
- *From the ledger's row in Postgres's history.* This is what we do. The node writes that row, so it is not trusted: the ids go into the recorded write, and the
  existing comparison of a write with its commit then requires a row with that key and with that insert's values. Two inserts with equal values could trade ids
  unseen, so the workload gives each row random words.

**How a workload says it.** Writes that arrive independently are seldom pending together. So a write may `follow` another, and is then made at once.

**Planted bugs.** Each of these fails both `TestRandomWritesWithTemporaryIDs` and a run of the workload `forum`:

- the node reports the ids of one write in the wrong order (kept as the mutant `result-swaps-two-ids`);
- the client reports the first id of a table for all its inserts, or puts that id in later writes;
- the client sends a write whose parent was not saved;
- the client waits only for the ids of the write just before. The first version of the workload missed this, since each write there used an id of the one before.
  It now has an unrelated write in between.

The random test also fails if a node runs a resent insert again. To plant that, the statement that records the write's result had to go too, since it refuses a second result and rolls the repeat back.

**A mutant that returns to the lab.** `store-forgets-a-large-value` had [moved to the simulation](0662-a-review-of-the-checks.md), because a short run of Quaydesk did not always
update a row with a large value. Nothing then showed that the lab's checker can see that bug, as promise 33 says. `forum` updates such a row every second, so the mutant is tried there.
