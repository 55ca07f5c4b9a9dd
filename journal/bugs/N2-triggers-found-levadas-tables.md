# N2. An app's trigger found Levada's tables in place of its own

**Found by.** The review of b9051ec.

**How it showed.** With the roles of the deployment guide, a trigger that named a table `ledger` or `revision` made every client's write fail. One that ran `UPDATE meta` changed `levada.meta`, and the write was reported saved.
An app with its tables in the schema `app` could not write at all.

**Cause.** Writes ran with the default search path, `"$user", public`. The role is called `levada`, and so is Levada's schema.

**Fix.** Before the operations on a table, `levada.enter` sets the path that the table's owner has in this database, with `$user` read as that owner, and without `levada`.
A path that was set for Levada's own role comes first, for apps that do not run as the owner of their tables.

**Test.** `TestTriggersOfAClientsWriteFindWhatTheyFindInTheApp`, which deploys as the guide says, without a superuser.

**Cost.** See [W21](W21-a-write-went-by-the-old-type.md), whose statement this shares.
