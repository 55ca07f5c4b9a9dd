# W9. A mutator was given a rounded user id

**Found by.** The review of b9051ec.

**How it showed.** With 64-bit numbers as `sub`, a mutator's ownership check let one user edit another's comment.

**Cause.** The handler, or the framework before it, parsed the node's request into doubles.

**Fix.** The handler reads long integers exactly: as strings in claims, as the client has them, and as bigints in arguments. Since Express may have parsed the body already, the node repeats both in the string `exact`.
Quoting them in the node lost, since it would change their type for backends in other languages.
A TypeScript client's large double is printed like an integer, and must stay a number. So the Go client marks its writes with `bigints`.

**Test.** `long-claims.test.ts`, "long integers reach the mutator exactly" in `atomicity.test.ts`, and `TestARequestRepeatsLongIntegersAsText`.

**Cost.** Such a request is twice as long.
