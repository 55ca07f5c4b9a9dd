# H37. A declared `through` with a null kept a node from starting

**How it showed.** A declaration had `through({ n: null, id })` over a text key whose order Levada cannot reproduce.

**Found by.** A tester of the fix of H41, which caused it.

**Cause.** The bound for that null is `true`. Expanding a declaration dropped every `true` from an `and`, so the rest was no longer the end of a page.

**Fix.** A `true` that was declared is kept.

**Test.** `TestADeclaredPageCanEndAtNull`.

**Cost.** None.
