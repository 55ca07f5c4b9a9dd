# U3. One value that Postgres could not send stopped all sync for good

**Found by.** The review of b9051ec.

**How it showed.** After one row with half a character in a SQL_ASCII database, or with an unsynced `aclitem[]`, every stream failed at the same commit. Deleting the row did not help.

**Cause.** Only a commit that was too long was got past. Any other error of the output plugin was tried again for ever.

**Fix.** If a type has no binary form, the stream starts again as text. If a text cannot be converted, the epoch ends with that reason. A copy or a backfill treats such a text as it does a value that is too long:
it hides the column, and the status names the row.

**Test.** `TestAnUndecodableValueDoesNotStopSync`, `TestATextThatCannotBeConvertedHidesOnlyItsColumnUntilItIsMended`.

**Cost.** Each commit with such a text starts a new epoch. To avoid that, the tailer would have to take the database's own encoding and convert it.
