# Q30. Any operand with a field `auth` was taken for a claim

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A test of a `jsonb` path against `{ auth: "sub", via: "password" }` should be refused, since the operand is an object. On a device and on the backend, it compared the path with the user's `sub`.

**Cause.** Both looked only for the field.

**Fix.** Only an object whose one field is a string called `auth` is a claim. That very shape is what `claim()` makes, so it still is one.

**Test.** "an operand that merely has a field called auth is not taken for a claim", in `packages/server/test/round-trip.test.ts`.

**Cost.** None.
