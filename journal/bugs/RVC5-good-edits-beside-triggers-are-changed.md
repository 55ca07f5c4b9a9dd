# RVC5. Some good edits beside a trigger are rejected (open)

**Found by.** An independent tester of conditions and files.

**How it showed.** A form on a pending, tidied value was `changed` after a write to another column. So was an edit after a write whose first operation had a trigger change the row, and the second of two offline edits of `f8299e67` with a restart between them. An independent tester of the repairs saw it for a proxy of a row whose pending write had changed no value, which has no test yet.

**Cause.** A write takes the place of those that it names in all of a trail's cells, and a row has one trail with one owner. An operation notes what it finds at its own turn, and not at its write's start. A nameless write presumes only the writes of its own launch.

**Fix.** None yet. Each of these writes is kept.

**What failed.** Going by the client's id for nameless writes would bring back DEV13 for that release's tabs.

**Tests.** `known_conditions_test.go`, which is expected to fail.

**Cost.** None.
