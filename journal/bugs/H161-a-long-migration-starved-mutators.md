# H161. A migration that replaced function after function held up every mutator

**How it showed.** While a migration replaced one function in each of 3,000 schemas, a mutator that used none of them ran 118 times, locked its own table against other writers, and waited 19.9 s.
A job that kept repeating a `GRANT` on a view, or its `CREATE OR REPLACE`, did the same to the mutators that read that view.

**Found by.** A tester of the mutators. H61's fix caused it.

**Cause.** A change whose use cannot be proven got one repeat for each name, and such a migration never runs out of names. A view that was read was repeated for without a bound, but only tables were held in the next run.

**Fix.** In `packages/server/src/rewrites.ts`, a mutator runs again at most twice for changes of unproven use. A change of a table or view that it is known to have used still always repeats it.
Such a view is held in the next run, as a table is. A view is judged by its name, rule and columns, so a `GRANT` on it costs no run.

**Test.** Three cases in `packages/server/test/redefinitions.test.ts`. One of them guards that a view which is read is still checked in the third run.

**Cost.** During such a migration each mutator runs up to three times. The third run is not checked for what leaves no proof of its use, so one of H61's wrong answers is likelier than it was: [W160](W160-a-function-replaced-during-the-last-run.md).
