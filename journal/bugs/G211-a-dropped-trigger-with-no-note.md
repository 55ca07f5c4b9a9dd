# G211. A dropped trigger or index was neither noted nor reported

**How it showed.** Before Postgres 17, a migration begins under `REPEATABLE READ`, and another session runs a `GRANT` on a synced table. The migration then drops the trigger `levada_generated`,
or the index that is the table's key. Clients kept a stale generated value as `complete` for 4.5 s, or the node found its copy damaged.

**Found by.** A tester of the fix of G160, which caused it.

**The cause.** That fix gave up the note and left the rest to the command's report, which names no indexes or triggers.

**The fix.** That of [G210](G210-giving-up-a-note-gave-up-too-much.md): a migrated table whose note is given up is hidden, whatever the command was.

**The test.** "a dropped trigger" in `TestAMigrationThatGetsNoNoteIsStillHiddenAndMayUpdate`. The dropped index was checked on a running node.

**What it cost.** Nothing more.

**What is left.** If Postgres raises a serialization failure in the trigger of such a command, there is still only the report. That is a part of [G153](G153-a-migration-with-an-old-snapshot.md).
