# N9. Waiting writes had one `now()`

**Found by.** An independent tester of the project's records. [Entry 1075](../1075-trying-shared-transactions.md) had noted it, and changed the guide instead.

**How it showed.** Twenty messages that a device made offline got between two and six distinct times from `DEFAULT now()`, so a list by that column came in any order.

**Cause.** A client's waiting writes shared a transaction on any table. `levada.next_write` imitated a commit between two of them, but nothing can give a transaction a second time or id, release its advisory locks, or keep its equal notifications apart.

**Fix.** Writes share a transaction only on inert tables, whether they are of one client or several, and `levada.next_write` is deleted.
For inserts, a table is no longer inert if a default of a column or its domain may read the transaction. That is decided from the parsed default: it calls a stable function, or has a kind of node that is not known to be harmless. Plain mutators use the same test.

**Tests.** `TestWaitingWritesStoreNothingOfATransactionThatTheyShare`. Two cases of `TestEachWriteOfABatchEndsAsIfItWereCommitted` now expect two transactions.

**Cost.** An insert into a table with `DEFAULT now()`, and any write that meets a trigger, costs a commit and a round trip of its own, also in a long offline queue.

**What failed.** Nothing was tried besides. Searching the default's text for `now` would miss `CURRENT_TIMESTAMP`, `txid_current()` and a domain's default.
