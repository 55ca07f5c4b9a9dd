# The soak, again

Every fault ran once on each workload, on new seeds. [The table](../spec/node.md) has the runs. After the first eleven, 500 states of each were compared with SQL
instead of 2,000, for lack of time. Five failed.

**Promise 13, in three runs of Quaydesk.** A reply is one write: it inserts a message and updates its ticket. While a migration hid a column of messages, the client
showed none of it, as it would for a missing table. The checker passed over the unknown column, and expected the ticket to have changed. I traced three of the 17 violations, all
of one run, and each was such a write. The TypeScript client rejects such a column too, and no document said what happens. Now one does, and the checker asks for exactly that (55eb9d6).
It got in because the fault had only just begun to migrate columns that the workload writes.

**Promise 12, in one.** The client recorded four closes and an open, and then did not run for 5.7 s; its history marks the lag. The open was answered only after that, so the closes left late too.
The checker calls a run not valid when its own client lags at the drop, but does not look at the close. That is not mended.

**The fault itself, in one.** Rows were inserted while a column was dropped, and it could not be made `not null` again (851d346).

**Not traced.** Under `pause-node`, Tallyboard's longest wait was the whole 9 s, where p99 was 4.2 s. And beside hostile clients, four queries of Quaydesk's healthy clients were refused for their user's debt, and
the hot row once took 3.4 s. That scale has 500 users, and over 600 clients came and went, so some healthy clients had an attacker's user.
