# H108. The fields of a class were silently left out

**How it showed.** With Svelte 5's class of `$state` fields, a declared query lost its optional filters and showed all rows as complete. An update with such an object was reported saved, and changed nothing.

**Found by.** A tester of the clients.

**Cause.** Svelte compiles those fields to accessors on the prototype. The client read only an object's own fields, so that a column called `constructor` would not be found on every object.

**Fix** (`fieldOf` and `withClassFields` in packages/client/src/ast.ts). A param, a cursor's column and a row's column are read by name, wherever they are defined. Methods, and what every object inherits, do not count.
JSON values and a mutator's arguments have no list of names, so there each pair of a getter and a setter counts as a field.

**Test.** packages/server/test/classes.test.ts.

**Cost.** A class that keeps `x` in a public `_x` now gives both in JSON, unless it has a `toJSON`. A getter without a setter is still no part of JSON.
