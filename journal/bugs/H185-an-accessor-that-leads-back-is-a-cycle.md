# H185. An accessor that leads back is a cycle

**How it showed.** A tree's nodes keep their parent in a private field with a getter and a setter. As a mutator's argument or a JSON value, the tree threw a `TypeError` for a cycle. The last release saved it without the parents.

**Found by.** A tester of the fix of [H108](H108-fields-of-a-class-were-lost.md).

**Cause.** That fix counts each such pair as a field, since Svelte's `$state` fields are the same thing.

**Fix** (`withClassFields` in packages/client/src/ast.ts). Such a field is left out if its value is an object that encloses it in the value being written. That object is in the JSON already, and the write could only have thrown.
An object that loses a field twice is in a graph and not a tree, and still throws, since every path through the graph would be written out.

**Test.** The second case of packages/server/test/classes.test.ts.

**Cost.** The JSON does not say that the field was set. That matters if it is not implied by the nesting, as with a link to any one of a node's ancestors.

**What is left** (packages/server/test/h185.known.ts). A branch that is passed without its root still throws, since its cycle closes at the parent's list of children. Leaving out any accessor that lies on a cycle would cover that.
It was not built, because it cannot tell `parent` from `children`, and would silently lose the children of a tree that keeps them in a `$state` field.
A tree also throws if one of its nodes occurs twice in the value, as in `{draft: root, published: root}`, since that is taken for a graph. A tester found that (H435), and no fix was built.

**Later.** An accessor is also left out if its object is in a plain list of the value that it leads to, which only a parent is. A node may occur 100 times before it is taken for a graph. A branch still throws if its parent's `children` is an accessor too, since the two cannot then be told apart.
