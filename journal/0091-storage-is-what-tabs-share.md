# Tabs share storage, not messages

Any tab can die between any two statements, with a write half announced or a patch half passed on. The usual design has
the leader send patches to the others and the others send it their writes. That needs acknowledgements, and a way to catch
up after a lost one, beside a store that must agree with both. A SharedWorker would avoid a leader, but not the copy of
the rows that each tab needs to answer a query at once. Neither was built.

**One operation.** A tab does one thing with IndexedDB, in one transaction: add its new writes, commit the session's
changes if it leads, and read all that it has not seen. It shows only what came out of that. The channel carries a hint to
look, the tabs' queries and the connection's state. Traps 34 and 35 then need no code of their own: a rejection replaces
its write in the transaction that stores the patch, and a write's id follows from its place in the store, whoever sends it.

**Store, then show**, as in the Go client (060). Showing first would save the transaction, about 2 ms here (093), but a
reload could then go back a version, and two tabs could disagree on what was ever seen.

**A log with snapshots**, not a record for each row: a reload is one `getAll` of a few strings. The log is replaced when
it has half the rows' bytes. The digest that every patch carries also checks the stored rows, at no extra cost.

**The stored queries go into the hello.** A reloaded app opens its queries over several renders, and other tabs report
theirs a moment after an election. A hello without them has the node delete their rows and send them again. So a new
session says hello with what the group last had open, and closes what nobody asks for, which starts its grace period.
What is not stored is which keys changed since the record, so a reload sends all its keys.

**When the disk is full**, the hard part is the writes already on it. Going on in memory under the same client id would
give new writes the ids that a reload will give to others. Going on under a new id would let a reload apply the old ones
twice. So the session first sends the stored writes under the old id, where repeats are harmless, acknowledges none of
their outcomes, and only then takes a new id for the rest.

**What the tests found.** I took a hint for something that can be late but not lost. A test that "froze" a tab through the
DevTools lifecycle passed; once it stopped the tab in the debugger instead, the tab woke and never caught up. Now a tab
in view asks the leader every 2 s, and both look at storage. The same ask takes the lock from a leader that misses
three, and a commit is refused unless it follows the stored one.
