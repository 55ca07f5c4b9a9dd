# O163. A database that is made afresh with a further column closes that table

**How it showed.** A developer dropped the database under a running `levada serve`, and migrated it afresh with one more column. That table was closed, also after a restart, though nothing had been restored.

**Found by.** A tester of the fix of [O140](O140-later-rules-over-a-backup.md), whose cost it is.

**Cause.** A node cannot tell this from a restore without the schema `levada` that brings back a dropped secret.

**Not changed.** The refusal is clear, the log and `levada status` say what to do, and one `levada apply` opens the table. To spare tables that are empty would miss a restore whose rows are yet to come. The documents now name the case.
