# Q60. A search for `〇〇`, `Ⅳ` or `µ` found every row

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** To check [R3](R3-a-search-took-letters-for-spaces.md), we searched for each letter of Unicode alone. Some 350 were neither words nor refused, so their search had no words and matched every row.
Among them were `µ`, Roman numerals, `々`, `〇` and Arabic's mathematical letters. So it was with the radicals that text from a PDF often has for Chinese characters.

**Cause.** They lie in blocks of symbols, which count as separators as a whole.

**Fix.** A search that has such a sign and no word is refused, by nodes, on the device and in `tx.read`. Beside a word a sign is still a separator, as it is in the rows, since refusing `佐々木` or `10µm` would refuse ordinary use.
Arabic's mathematical letters are refused anywhere in a search.

**Test.** `packages/server/test/scripts.test.ts`.

**Cost.** A search box shows a refusal while it holds only such a sign. Making them letters would have changed the documented SQL and every index of words.
