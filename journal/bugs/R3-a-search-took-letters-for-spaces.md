# R3. A search took the letters of some scripts for spaces

**Found by.** The review of search and column families.

**How it showed.** A search for a word in Adlam, Glagolitic or Georgian's capitals matched every row. A search in Georgian's small letters missed a title in capitals. That was a documented limit.

**Cause.** Whole blocks count as separators, because Unicode may still give them cases and decompositions, on which Go, a browser and Postgres would then disagree.

**Fix.** Those three scripts, the mathematical letters, and the Latin letters up to U+A7CA and from U+AB30 have been settled since Unicode 14, and are now letters. A search that has a letter of the remaining blocks is refused,
by nodes, on the device and in `tx.read`. Emoji and symbols still separate words.

**Test.** `packages/server/test/scripts.test.ts`. The tests that split every character in Go, Postgres, Node, Chromium and Firefox still agree, on a new digest in `testdata/words.sha256`.

**Cost.** The documented SQL has changed. The format of a node's own indexes has a new number, so they are built again after an upgrade.

**What is left.** In a row, a letter of the remaining blocks is still a separator. So `ab` finds a word in which such a letter stands before `ab`.

That is a known bug, which packages/server/test/r3.known.ts shows.
