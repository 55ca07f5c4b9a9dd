# K3. A group whose overlapping parts kept changing got no patch

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it showed.** If over 16,000 rows of a query's two overlapping parts changed between any two turns of its group, the group got no patch until that stopped.

**Cause.** The audit before a patch stops after a slice, and the next turn spent its whole slice on the rows that had changed meanwhile.

**Fix.** An audit that follows a spent one gets the time that was spent on changed rows besides its slice, so each turn gets further.

**Tests.** `TestAGroupGetsPatchesWhileItsOverlappingPartsKeepChanging`.

**Cost.** Such an audit holds the lock for longer: about half a millisecond for each 16,000 changed rows.
