# N20. `levada dev` said "All is well again" before it had written the types

**Found by.** A run of the project's own tests.

**How it showed.** `TestDevKeepsTheLastGoodRulesAndRecoversFromMistakes` failed once on a loaded machine. After that message, `schema.ts` still lacked the column that a migration had added.

**Cause.** Each round writes the types and then applies the rules. A migration that committed between the two made the rules fit, and its types came only with the next round, half a second later.

**Fix.** A round that has applied the rules writes the types once more.

**Test.** That test, which meets the moment only by chance. None forces it.

**Cost.** One more look at the catalog after each change of the rules.
