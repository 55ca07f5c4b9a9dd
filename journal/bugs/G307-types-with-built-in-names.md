# G307. A type of the app's with a built-in name stopped copies or writes

**Found by.** An independent tester who reproduced what the journal and the manual admit.

**How it showed.** An enum called `jsonb` kept a node from becoming ready. One called `bpchar` had inserts rejected.

**Cause.** Nodes and clients know the base types by their names, in dozens of places.

**Fix.** The one place that reads the catalog calls such an enum, composite type or range `app.jsonb`, so none of those places can mistake it.

**Tests.** `TestTheAppsTypesMayHaveTheNamesOfBuiltInOnes`.

**Cost.** An app with such a type must run `levada generate` again.
