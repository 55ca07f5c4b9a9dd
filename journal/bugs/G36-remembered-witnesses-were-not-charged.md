# G36. The witnesses that a run remembered were neither charged nor bounded in bytes

**How it showed.** One user opened a list of 20 issues on each of 100 sockets. Each list looked through 2,000 documents of 96 KB for an `exists`. The node grew by 4 GiB in 1.4 s, while the user was charged 19 MiB.

**Found by.** A tester of the fix of [G30](G30-what-a-query-held-while-it-was-read.md). The bug is older than that fix.

**Cause.** A run remembers up to 16,384 verdicts of subqueries, each with its witnesses. Those of rows that the list did not keep were taken for garbage.

**Fix.** The witnesses that only the remembered verdicts hold count in `run.size`, and the run forgets its verdicts when they pass `query_mib`. Witnesses that the list keeps do not count towards that, since forgetting them would free nothing.
In the first 15 s of the tester's case the node now grows by 777 MiB. The user reaches its 512 MiB, and nine of its queries are refused.

**Test.** `TestRememberedWitnessesAreChargedAndBounded`.

**Cost.** A query that passes over more than `query_mib` of different witnesses copies them again and again. One of the tester's lists, which passes over 300,000 issues and 188 MiB of documents in rotation, takes 11 s by itself, so a hundred of them cannot all be answered within `wait_s`.
Copying a witness only once its row is known to be kept would end that cost. [That was done later](G90-witnesses-copied-again-and-again.md), which also ended what remained.

**What remains.** By reading, a witness that was first dropped, and then taken from a remembered verdict for a row that is kept, is not counted from when the verdicts are forgotten until the run ends.
