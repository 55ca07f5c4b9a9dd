# C18. A rejected mutator stayed in the row

**Found by.** The review of b9051ec.

**How it showed.** A mutator pushed a tag onto an array that it had read. It was rejected, and queries still showed the tag.

**Cause.** `tx.read` gave the very objects that the replica keeps for each row and that queries show.

**Fix.** `tx.read` and `tx.claims` give deep copies. The Go client already copied its values.

**Test.** packages/client/test/isolation.test.ts.

**Cost.** Each read of a mutator copies its answer.

**What lost, and what remains.** Freezing the values would not protect a `Uint8Array`, and would make a mutator throw here that works on the backend.

**Found later.** The object that stands for a long number in JSON was still shared, so a mutator that set its `$number` changed the row. It is now copied too.
