# RN2. A rename left a connected app without the column for a second

**Found by.** It was a known issue.

**How it showed.** The rows lacked the column, and `status.outdated` was set.

**Cause.** Until a group has moved to the new schema, its old one is narrowed to the columns that are the same. That looked columns up by their present names.

**Fix.** It looks them up by any name that stands for them, and gives them their new names. A column that is only being backfilled no longer makes an app outdated.

**Tests.** packages/client/test/renames.test.ts.

**What failed.** Both of the lab's checkers took a revision to fix its columns' names, and had to learn to follow a cell to its new name.
Without event triggers a renamed column is backfilled, so rows lack it meanwhile, as in any backfill.
