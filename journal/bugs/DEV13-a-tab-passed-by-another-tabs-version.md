# DEV13. One tab's edit replaced another's, in spite of its condition

**Found by.** An independent tester of the TypeScript client.

**How it showed.** With a version that a trigger raises, two tabs edited a row at once. Both edits were saved, and the first was gone. A retry replaced a later edit in the same way.

**Cause.** Postgres remembered which earlier versions a client might still show, and all tabs and retries share a client.

**Fix.** A condition names the pending writes that its tab showed, and only those can explain a change. `levada.own_cell` is gone ([3120](../3120-a-condition-names-what-it-was-made-on.md)).

**Tests.** `TestWhatATriggerMakesOfANamedWriteFailsNoCondition`, `TestNoShortHistoryMisjudgesACondition`, and the random histories in `condition-cases.test.ts`.

**Cost.** Each write has a name, which its claim notes.
