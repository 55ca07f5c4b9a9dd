# UPG5. `levada init --sql` misread migrations as other tools save them

**Found by.** An independent tester of upgrades.

**How it showed.** A file with a byte order mark failed. One of dbmate or goose was run whole, and so undid itself.

**Cause.** The file was read as plain bytes, and only files that are named like `down.sql` were skipped.

**Fix.** It is read as `levada.json` is, and its part after a down marker is left out.

**Tests.** `TestMigrationsRunAsOtherToolsSaveThem`.

**Cost.** None.
