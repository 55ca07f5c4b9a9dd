# H46. `=` on an `int4range`, `int8range` or `daterange` was refused

**How it showed.** The documents say that these can be tested for equality, but every such test was refused, and so was the second page of a list with such a key.

**Found by.** A tester of the fix of [H72](H72-pages-over-an-inet-key.md).

**Cause.** Only a base type was asked how it compares, and `levada.type_shape` described these as it does any range. The random comparison makes its types by hand, so it did not notice.

**Fix.** `levada.type_shape` describes these three as base types. It knows them by their ids, so an app's own type of the same name is still refused.

**Test.** "a key of type ... has equality and pages", in packages/server/test/unordered-key.test.ts.

**Cost.** The description of such a column changes at the upgrade, and an app must run `levada generate` again to use it, as the changelog already says.
