# Search by words

**Problem.** An app could find rows only with `ilike`. "drama dog" found nothing unless the words were adjacent and in one column, "cleo" missed "Cléo", and every change to a
table reached every open search of it. We wanted all of several words, in several columns, ignoring case and accents, with a prefix on the last, within 100 ms over a million rows. It is in `5d52f72`.

## What a word is

Nodes, both clients, a mutator's SQL and the oracle must all give one answer, so a search is a function of one row and nothing else. There is no ranking, which would depend on rows that the user may not read.

| option | outcome |
|---|---|
| Postgres's `to_tsvector('simple', unaccent(…))`. | Not built. Its parser knows URLs, file names and versions, and depends on the locale. No client could repeat it. |
| Unicode's categories, as in `\p{L}`. | Not built. Go has Unicode 15, Node 17 and Postgres 15 has 14, so they disagree on thousands of characters. |
| The first level of [our collation](0503-text-in-human-order.md), which the client already carries. | Not built. It would have cost few bytes, but its SQL would be a table of 900 characters that nobody could read. |
| **Three fixed classes of characters, Unicode's decomposition, and ten respelled letters.** | Chosen. It is [two short SQL functions](../spec/queries.md#a-search-in-sql), and 0.6 KB of the client. |

The few blocks of Unicode that still gain cases and decompositions count as separators. Tests split 200,000 code points in Go, Node, Chromium, Firefox and Postgres, and require the same words.
Each character is decomposed by itself, since normalizing a whole text reorders marks by classes that newer versions of Unicode have and older ones lack.

A rule cannot search. Nobody has a use for it, and write rules would have needed a further translation to SQL.

## The index

The copy already had an inverted index of 16-bit hashes, for trigrams. The question was what to hash. We ran four answers on a million rows of 36 words each (`TestSearchesOfManyRows`), one run each.
The second and third were a switch in one function, and were not committed. The machine's load was about 100, and even searches that read 200 rows had outliers of 200 ms, so only the sizes and the medians say much.

| a word is listed under | MiB | ms at p50 for a middling word; a rare one; an absent one | ms at p99 for a slip at a common word's end |
|---|---|---|---|
| every prefix, and its end (`5d52f72`) | 198 | 7.6; 2.5; 2.3 | 5 |
| its trigrams | 112 | 10.2; 2.4; 1.3 | 14 |
| its prefixes of 1, 2, 3, 5 and 8 characters | 97 | 12.1; 2.5; 5.8 | 227 |
| **every prefix, and the end of a short word** (`da37133`) | 169 | 6.9; 1.9; 1.7 | 19 |

With some prefixes only, "thex" has all the candidates of "the". Trigrams did better than we expected, and are a third smaller. We kept prefixes, whose candidates hardly depend on the language: trigrams find a word's pieces in
other words, and their run had a p99 of 97 ms for rare words, against 12. One noisy run does not settle that, so trigrams are the thing to try if the size hurts.

**What failed.** The first index did not fit. A node's indexes may be as large as its copy, and in a database that is all text this one was estimated at 208 MiB beside 15 for the order. It was never built, and each rare search took a second.
Our tests of 30,000 rows could not show that, since any copy may have 64 MB of indexes.

[The guide](../docs/search.md#what-it-costs) has the times on quiet cores. One kind of search misses 100 ms: a word that very many rows have, none of them near the top of the order. The lookup scans the order for as long as reading all the
candidates would take, and then reads them. The cure is to scan the order while testing each entry against the index's bitmap, which needs no row. [703](0703-the-slowest-search-and-count.md) builds that.

## Routes

A view registers one key: the first 1, 2, 3, 5 or 8 characters of its longest word. A changed row gives those keys for each of its words, combined with the query's equalities. A few lengths are enough here, since a change that reaches
a view in vain costs one test of one row. Keys are made under the engine's lock, so a row with over 16 KB of text, and a batch's rows after its first 65,536 keys, reach all the searches that their other columns do.

**A wrong guess.** We added searches to the existing random cases, and all passed. Then we broke routing so that no change reached any search, and they still passed: too few tables had text. `TestRandomSearches` finds that bug within a dozen seeds.
