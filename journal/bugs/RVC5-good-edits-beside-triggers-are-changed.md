# RVC5. Some good edits beside a trigger are rejected

**Found by.** An independent tester of conditions and files.

**How it showed.** A form on a pending, tidied value was `changed` after a write to another column. So was an edit after a write whose first operation had a trigger change the row, and the second of two offline edits of `f8299e67` with a restart between them. An independent tester of the repairs saw it for a proxy of a row whose pending write had changed no value (RVF2).

**Cause.** A write takes the place of those that it names in all of a trail's cells, and a row has one trail with one owner. An operation notes what it finds at its own turn, and not at its write's start. A nameless write presumes only the writes of its own launch.

**Fix.** See [3320](../3320-what-lay-beneath-a-condition.md). It stays open for a client of `f8299e67` that is still running, and for its reloads in a browser.

**What failed.** Going by the client's id for nameless writes would bring back DEV13 for that release's tabs.

**Tests.** `trail_test.go` and `spec/conditions.txt`. `known_conditions_test.go` is expected to fail.

**Cost.** On a table with triggers, each update after a write's first operation takes one more statement.
