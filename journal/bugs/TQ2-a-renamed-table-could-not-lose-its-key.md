# TQ2. A renamed table could not lose its key

**Found by.** An independent tester of operations.

**How it showed.** A migration renamed a synced table, dropped its primary key and updated it. Postgres refused the update for lack of a replica identity.

**Cause.** The event trigger took a keyless table out of the publication only under its configured name.

**Fix.** It also does so for a published table that has no note any more (`levada.unpublish_keyless_strays`).

**Test.** `TestATableThatHasLeftItsNameMayLoseItsKey`.

**Cost.** One more query for each `ALTER TABLE`, `CREATE TABLE` and `DROP INDEX`. The last goes through all published tables.
