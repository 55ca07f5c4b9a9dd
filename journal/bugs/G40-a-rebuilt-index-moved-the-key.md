# G40. Rebuilding a key's unique index moved the key for good

**How it showed.** A table without a primary key had two unique indexes. A migration dropped the one that was its key and made it again. The key stayed with the other, and deployed apps' updates were rejected for lacking its columns.

**Found by.** A tester of the fixes of G1 to G7. The fix of [G1](G1-a-further-unique-index-changed-the-key.md) caused it.

**Cause.** The note after the `DROP` had the other index as the key, and `levada.key_of` preferred the last note's key.

**Fix.** A note keeps the table's earlier keys, by column number, and the earliest that an index backs is the key. A primary key or a replica identity clears that list, and so does another relation under the table's name.

**Test.** `TestATableGetsItsKeyBackWhenItsIndexIsRebuilt`, in one transaction and in two. Without the fix it fails.

**Cost.** Levada cannot tell a slow rebuild from an index that comes back a year later, so that index becomes the key again too. While a rebuild in two transactions lasts, the other index is the key, as it was before G1's fix.
