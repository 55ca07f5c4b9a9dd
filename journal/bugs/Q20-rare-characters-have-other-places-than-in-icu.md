# Q20. Under ICU's root order, some characters have other places than in Postgres

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** On an `en-US` database, a list of names that begin with emoji had other neighbours than the same SQL. Of some 1,400 emoji, 262 were misplaced against ICU 78, and 66 of some 140 marks of punctuation and currency signs.

**Cause.** Nodes and clients carry [a small table](../0503-text-in-human-order.md) in place of ICU's. A character that it does not cover goes by its code point.

**What is fixed.** The table now covers emoji, punctuation, currency signs, arrows and mathematical symbols. That leaves 30 emoji and 2 of those signs misplaced. `TestEmojiAndCommonSymbolsHaveTheirPlacesInTheRootOrder` compares with Postgres.

**Cost.** 141 bytes of the client's bundle, gzipped. Stored indexes have the old order, so the copy and its checkpoints have a new format number, and each node copies once more.

**A second attempt.** Ordinary names were wrong too. Of the names of countries and languages, 6 to 21% were misplaced in each of Assamese, Punjabi, Odia, Kannada, Malayalam, Sinhala, Lao, Burmese, Khmer and Dzongkha.
The table now has those scripts, more Latin, Cyrillic and Arabic letters, and all Chinese characters from U+4E00 to U+9FFF. Control characters are ignored, and 𝐜 and 🅰 stand for their letters.
Of those names, 4 of 447 are left in Malayalam and 3 of 371 in Dzongkha. `TestTheLettersOfLivingScriptsHaveTheirPlacesInTheRootOrder` compares with Postgres, and passes with ICU 60 and 72. The bundle grew by 3 KB, and its limit with it.

| option | outcome |
|---|---|
| Every character but the Chinese ones. | The table takes 12.9 KB gzipped in place of 4.4, and has 661 accents, where a key has one byte for them. |
| Every character. | 57 KB, which is more than the rest of the client. It would still be wrong: among the common Chinese characters alone, ICU 72 has some 50 pairs of neighbours the other way round than ICU 78. |
| Refuse ICU's root order as well. | Not built. It would refuse every sorted list on the best database that we can have. |
| Refuse a list once its column holds such a character. | Not built. Any user could then stop everybody's list with one write, and the refusal would tell of hidden rows. |

**A third attempt.** We sorted all pairs of the characters of each common script, in Levada and in Postgres. Everyday text was still wrong where two texts have the same letters: `οδος` and `ΟΔΟΣ`, a space and a no-break space,
small and large kana, wide Latin letters. A key had only two values for a letter's case, where ICU has a place for each form. The table now has the forms, an accent for letters such as `ð`, and the Catalan `l·`.

| all pairs of | texts | misplaced before, against ICU 72 | now |
|---|---|---|---|
| Latin-1 | 36,290 | 976 | 0 |
| Latin letters up to U+017F | 59,780 | 2,278 | 1, which is `ſs` |
| Greek | 4,970 | 140 | 0 |
| kana | 35,910 | 4,884 | 0 |
| wide and plain letters and digits | 2,652 | 264 | 0 |

`TestEveryPairOfCommonCharactersHasItsPlaceInTheRootOrder` passes with ICU 60 and 72. It cost 0.6 KB of the bundle, and each node copies Postgres once more.

**Curly quotes.** ICU 78 takes `’` for a `'` with an accent, so `O’Brien` comes before `O'Neil`. ICU 60 and 72 take it for a letter of its own, and have those names the other way round. Phones type that quote every day.
`levada.quotes_apart` now asks Postgres which it has, a type says so as `quotes_apart`, and nodes and clients have both orders. They differ in ten characters.
Of 40,000 random texts of quotes and a few letters, some 2,700 neighbours were the other way round against ICU 60 and 72. Of as many texts of other everyday signs and Latin letters, none were.
The test of all pairs now has the quotes, and `testdata/collation.sha256` a second line for that order. If Postgres's ICU changes sides, the columns are filled again. The bundle grew by 0.1 KB.

**What is open.** Rare Chinese characters and letters of little-used scripts go by their code points, and texts that differ only in control characters can be the other way round. `TestRareCharactersHaveTheirPlacesInTheRootOrder` shows it.
No fixed table can be right, since versions of ICU differ in common characters.

We could ask at the start which characters this Postgres orders as we do, and refuse to sort a column that holds another. Against ICU 72 those others include 1,173 of the common Chinese characters. Against ICU 60 they include 350 of 1,852 emoji.
So one such character would stop everybody's list. The test cannot be kept to the rows that a list shows, since a misplaced row is one that it may wrongly leave out.

## A fourth attempt: the weights from Postgres

SQL gives no weights, only comparisons. A prototype, which `ee4c080f` has as learn-collation.mjs, learns the weights from those, for every code point. It makes three collations, which compare by letters, by accents too, and by case too.
It finds contractions, such as `l·`, as the pairs and triples that sort otherwise when U+034F is put before their last character. It finds what a character such as `ß` stands for by binary search, one weight at a time.

We let Postgres sort random texts of one to four characters, and counted the neighbours that each table has the other way round. The last two rows are drawn to be hard.

| texts drawn from | about how many | ICU 72: our table | learnt | ICU 60: our table | learnt |
|---|---|---|---|---|---|
| all code points | 199,000 | 4,192 | 0 | 3,926 | 0 |
| all assigned characters | 193,000 | 27,266 | 0 | 25,354 | 0 |
| one block of 128 code points, but no Chinese or Korean | 174,000 | 17,595 | 1 | 14,937 | 1 |
| the forms of one letter, and marks | 123,000 | 38,967 | 48 | 36,885 | 26 |
| the characters of one contraction, and marks | 87,000 | 25,933 | 74 | 24,866 | 44 |

So it is hundreds of times closer, and still wrong. We did not put it in the product.

- **Some weights belong to no character.** Under ICU 72, 889 characters and contractions have one, as `ß` has an accent that cannot be typed. The search finds only between which known weights it lies, and not whether two characters share it.
  So the prototype misplaces `ß` with a mark, runs of primes such as `″` and `‴`, some runes, and the Lao `ໂໜ`, which is ordinary text. More kinds of comparison might settle these.
- **It cannot know that it is complete.** It seeks contractions within each block, and with the common marks. All pairs of 150,000 characters are over 20 billion comparisons, and a contraction can be longer.
- **It is large and slow.** The table is 99 KB gzipped in the prototype's plain format, or twice the whole client, and every device would have to fetch and keep it before it could sort. Learning takes about 70 s, and needs the right to create collations.
  Every stored index and checkpoint would depend on the table, and be built again when Postgres's ICU changes.

This does not show that no exact fix exists. One that we have not tried is to ship ICU's own data for each of its versions, choose by the version that Postgres reports, and refuse a version that we lack. It has the costs of the last point too, but for the learning.

## A last look: refuse only in doubt, or ask Postgres

We built neither, for these reasons.

**Refusing only a comparison that is in doubt.** A node could learn at its start which characters this Postgres places as we do, and refuse a list only where two texts first differ in another one.
That is narrower than refusing a column, but it still refuses ordinary use: under ICU 72, the doubtful characters include 1,173 common Chinese ones, and a list of Chinese names first differs in such characters all the time. Under ICU 60 so does a list that begins with emoji.
A list with a `limit` would also have to look beyond its last row, since a misplaced row may lie anywhere in the index. And two rows written by any user would still stop everybody's list.
Refusing only for rare characters, and answering for the common ones, would buy that outage and leave the likelier wrong answers.

**Asking Postgres.** An order does not depend on the version of the data, so a node could have Postgres rank the doubtful texts. But the device sorts too: its own pending writes, while it is offline, with texts that Postgres has never seen.
Ranks would also have to be keys of the node's indexes, and be sent with the rows. So each such commit would wait for a query to Postgres, and the index could no longer be built from the log alone.

## A fifth attempt: ICU's own data for each version

We built a prototype, which we did not keep. It reads the weights of every code point and contraction out of an ICU library, through `ucol_next`, and sorts by those alone.
We compared its order with that same library's `ucol_strcoll`, which is what Postgres calls, on random texts of one to four characters.

| | texts, drawn from all code points, assigned ones, one block, or one contraction | neighbours the other way round | the order of the assigned characters alone, gzipped |
|---|---|---|---|
| ICU 60 | 331,441 | 0 | 63 KB |
| ICU 72 | 332,131 | 0 | 74 KB |

So a table can be exact for the library that it was read from. We did not put it in the product, for three reasons.

- **The version that Postgres reports does not name the order.** Postgres gives only `ucol_getVersion`. That is 153.120 for both ICU 72.1 and ICU 73.2, yet the first sorts `O'Neil` before `O’Brien`, and the second after it.
  A probe tells those two apart. But no probe shows that a library which we have never seen, and which reports a known version, has a known order. So this way cannot be exact either.
- **It must refuse every version that we lack.** ICU has two releases a year. An update of a managed Postgres would then stop every sorted list, also in plain English, until Levada had a new release and every app had shipped it.
- **Each table is larger than the whole client,** before its accents, cases and expansions. A device sorts while it is offline, so it would have to fetch and store the table with its schema, and nodes would build their indexes again with each change.

Choosing the nearest table in place of refusing would leave fewer wrong answers than today, at the third cost. That is a narrowing, and we have not built it.
`byte_order` or the collation `C` gives an order that is exact.

## The end of these attempts

Levada [no longer claims ICU's order](../0940-levadas-own-order-of-text.md). For the case of `Σ`, it asks Postgres about every character.
