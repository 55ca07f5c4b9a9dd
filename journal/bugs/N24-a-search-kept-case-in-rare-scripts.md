# N24. A search did not ignore case in rare scripts, and refused a sign

**Found by.** An independent tester of the project's records, and the one who listed the promises (contradiction D16).

**How it showed.** `𐓘𐓙` did not find `𐒰𐒱`, though case does not count. A search box that held only `µ` or `Ⅳ` was refused, though promise 77 says that typing never is.

**Cause.** [942](../0942-rare-scripts-in-a-search.md) left the blocks alone that still gain letters, since Go, browsers and Postgres know different versions of Unicode. [Q60](Q60-a-search-for-a-sign-found-every-row.md) left signs among the separators.

**Fix.** A fixed table of 13 runs lowercases those blocks, as of Unicode 17. Each sign is a word by itself, decomposed and lowercased like any letter, so the refusal is deleted.

**Tests.** `packages/server/test/scripts.test.ts`, on a node, a device and the backend. `TestNoLetterIsToldFromItsOtherCase` tries every capital that Go knows. Go, TypeScript and the SQL are still compared on every character.

**Cost.** Nodes build their own indexes again (format 6). A search for `10µm` no longer finds `10 m`.

**What was rejected.** Making signs ordinary letters: `1 piso` would then no longer find `1º piso`.
