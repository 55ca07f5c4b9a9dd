# G90. A list copies its witnesses again and again (open)

**How it shows.** A list of 20 issues passed over 300,000, whose 2,000 documents came in rotation. With 78 MiB of documents it took 5.6 s, and with 188 MiB 10 to 12 s. At `133ab6a7` both took under 1 s. Of ten such lists at once, four were refused after 30 s. No answer is wrong.

**Found by.** A tester of the fix of [G36](bug-G36-remembered-witnesses-were-not-charged.md), which caused it.

**Cause.** A run forgets all its verdicts once their witnesses take `query_mib`. In rotation, no verdict is then ever used.

**Why it is open.** No fix has been built. We kept G36's, because without it one user takes over 4 GiB in 1.4 s. The fix to try is to remember a verdict's truth, and to copy its witness only for a row that is kept.

**Test.** `TestAListCopiesNoWitnessAgainAndAgain` is expected to fail.
