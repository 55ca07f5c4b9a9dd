# G90. A list copied its witnesses again and again

**How it shows.** A list of 20 issues passed over 300,000, whose 2,000 documents came in rotation. With 78 MiB of documents it took 5.6 s, and with 188 MiB 10 to 12 s. At `133ab6a7` both took under 1 s. Of ten such lists at once, four were refused after 30 s. No answer is wrong.

**Found by.** A tester of the fix of [G36](G36-remembered-witnesses-were-not-charged.md), which caused it.

**Cause.** A run forgets all its verdicts once their witnesses take `query_mib`. In rotation, no verdict is then ever used.

**Fix.** While a row is judged, and in what a run remembers, a witness is only a reference into the snapshot, which stays valid until the run ends. It is copied when the verdict is final, once for all the rows that share it.
So a row that is passed over copies nothing, and the accounts of copied and dropped witnesses are gone. The references are charged, and forgotten when they take `query_mib`.

**Test.** `TestAListCopiesNoWitnessAgainAndAgain`. `TestRememberedWitnessesAreChargedAndBounded` asked that a run remember between a quarter of `query_mib` and twice that. It now asks for under a quarter.

**Cost.** Two more small allocations for each witness that is remembered.
