# H185. An accessor that leads back is a cycle (open)

**How it shows.** A tree's nodes keep their parent in a private field with a getter and a setter. As a mutator's argument or a JSON value, the tree throws a `TypeError` for a cycle. The last release saved it without the parents.

**Found by.** A tester of the fix of [H108](bug-H108-fields-of-a-class-were-lost.md).

**Cause.** That fix counts each such pair as a field, since Svelte's `$state` fields are the same thing.

**Why it stays.** The fault before was worse: such fields were silently lost. This one throws at the call, and a `toJSON` on the class avoids it, as the changelog says.

**What was not built.** Leaving out an accessor that leads back would silently lose a `$state` field again. Nor would it help when a child is passed, since its cycle then closes at the parent's plain list of children.

**Test.** packages/server/test/h185.known.ts.
