# S9. A Postgres role with no grants could end the epoch

**Found by.** The review of b9051ec.

**How it showed.** Two sessions of such a role made a temporary table with a synced table's name, under `quote_all_identifiers`. Or one sent a logical message with a prefix of 300 MB. Either made every node copy the database again.

**Cause.** The event trigger runs under its caller's settings, and that one changed how a table's shape is printed. It also took a temporary table for the synced one. The tailer kept a message's prefix without a bound, and then took it for a row that is too long.

**Fix.** The triggers and Levada's own sessions set `quote_all_identifiers` themselves, and the triggers pass over temporary tables. The tailer keeps only the first KiB of a long message's prefix.

**Test.** `TestAGuestRoleLeavesTheEpochAlone`.

**Cost.** None.

**A forged backfill.** A message that began like a backfill's was still read whole, and took twice its size in memory. Now it must also name the current epoch, which such a role cannot look up in Postgres
(`TestOnlyTheEpochsOwnBackfillIsReadWhole`). Somebody who is also a user of the app could learn the epoch, which was [U50](U50-forged-backfill.md).
