# NAT20. A pending parent was complete without the children that Postgres had

**Found by.** An independent tester of the native clients. The records had admitted it.

**How it showed.** A child had been loaded with triggers off, without its parent. A device inserted that parent, and showed it with no children, as `complete`.

**Cause.** Clients took a validated foreign key for proof that nothing refers to a new key.

**Fix.** Only a temporary id is such proof. See [3220](../3220-a-foreign-key-proves-nothing.md).

**Tests.** testdata/overlaps.json, which both clients run; packages/client/test/references.test.ts; `TestANewRowsRelationsAreKnownOnlyIfItsIDIsTemporary`. Five cases that expected `complete` or a moved count along a foreign key now expect the doubt.

**Cost.** While the insert of a row with an id of the app's own is pending, answers with its relations are `partial`, and a total that turns on them does not move.
