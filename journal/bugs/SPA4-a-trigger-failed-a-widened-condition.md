# SPA4. A trigger's work failed a condition that the app had not asked for

**Found by.** An independent tester of the repairs to conditions, before [SPA2](SPA2-a-guessed-count-was-another-users.md)'s fix was released.

**How it showed.** A lone user set a tag and guessed the next version. A trigger put the tag in lower case. Her next edit of the tag, on the version, was rejected.

**Cause.** That condition now also compares the tag. TypeScript sent no confirmed value for it, by which Postgres tells a trigger's work from another user's.

**Fix.** It sends one, as the Go core did.

**Tests.** Two cases in `spec/conditions.txt`.

**Cost.** None.
