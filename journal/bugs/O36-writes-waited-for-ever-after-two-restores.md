# O36. Every write waited for ever after two runs of `pg_restore`

**How it showed.** A second `pg_restore --clean` began just as the epoch after the first was being minted. Sync ran and `/ready` said true, but no write was saved again, even after a restart.

**Found by.** A tester of the fix of [O11](O11-a-restore-in-place-taken-for-a-migration.md), which caused it.

**Cause.** A mint clears `levada.meta.restoring` in its first transaction, and empties `levada.ended` in a later one. A drop in between set the mark again, and lost its row in `levada.ended`. The new epoch was then valid, and only a mint clears the mark.

**Fix.** The mark is itself a reason for an epoch's end. The check that follows the mint finds it, and the tailer mints again once `pg_restore` has left.

**Test.** `TestARestoreThatBeginsDuringAMintEndsThatEpochToo`.

**Cost.** Each reading of the epoch also reads the one row of `levada.meta`.
