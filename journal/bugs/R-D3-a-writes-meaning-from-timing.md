# R-D3. A write's meaning was guessed from timing

**Found by.** An independent review of the design. RN1 and K-8 were known.

**How it showed.** A new app's offline insert was held because its column had once been dropped and added (D3). After a swap, an older app that had synced wrote the other column (RN1), and so did a new device's first write (K-8).

**Cause.** Which column a name meant depended on the write's basis, on whether its device had been away, and on the names that its app knew. None of these tells an app's age.

**Fix.** All three guesses are gone, from the node and from both clients. The operator is asked ([3100](../3100-when-a-name-passes-on-ask.md)).

**Tests.** packages/client/test/renames.test.ts, `TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord`.
