# WR6, WR3: a failed commit left a cursor that rejected later writes

An independent tester of writes saw 42P03 after a conflict at commit, or a cancelled commit behind PgBouncer.
The cursor `levada_check` outlived the commit. Now `levada.claim` closes it, since behind a pooler only the session's next
transaction can. The test is `internal/write/cursor_test.go`. The cost: a look at `pg_cursors` for each claim.
