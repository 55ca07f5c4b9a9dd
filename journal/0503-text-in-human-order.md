# Text in human order

**Problem.** All text sorted by its bytes: `Banana, Zebra, apple, Éclair`. The order has to be identical on nodes and on every client, because a node sends a client only the first rows of a list.
If the two disagree about one pair, a page skips or repeats a row. No stock library will do: ICU 60 and ICU 78 disagree on 61 of our 41,511 sample names, and each browser has its own version.

## Sort keys from the node, or a collation that both carry

We built the second. For the first we measured real keys, but did not put them in the protocol, since the last two rows decide the matter. ([701](0701-text-order-built-both-ways.md) later built and ran it.)

| | keys sent by the node | a small collation on both sides |
|---|---|---|
| Bytes sent for a text column that is ordered by | 2.7 to 2.9 times as many with our own compact keys, and 4.1 to 5.4 times with those of Go's `x/text/collate` | no more |
| The client's bundle | no more | 3 KB more, gzipped |
| A client sorts 10,000 names | 7 ms | 81 ms the first time, and then 19 ms (a busy machine, one run) |
| A pending write, a value in `title > x`, a cursor made by the app | has no key, so it can only be guessed | exact, also offline |
| A local query that orders by another column | needs keys for every text column | exact |

The second needs little data because Unicode's decompositions and case mappings are already in every JavaScript engine, and never change for a character that exists. Our table adds the order of some 700 runs of code points,
the order of the accents, and a few spellings such as `ß` for `ss`. A test sorts 130,000 code points in three contexts, in Go (Unicode 15), Node (Unicode 17), Chromium and Firefox, and requires the same digest.

## How close it is

Misplaced names are the fewest that must be moved to get the reference order.

| names | how many | misplaced against ICU 78 | against Postgres with ICU 60 | ICU 78 itself against ICU 60 | byte order against ICU 60 |
|---|---|---|---|---|---|
| people, in some 60 locales of Faker | 41,511 | 14 | 63 | 61 | 8,519 |
| countries, in 60 languages of CLDR | 10,884 | 1 | 6 | 5 | 2,689 |
| languages | 8,842 | 1 | 5 | 4 | 3,182 |
| currencies | 9,043 | 2 | 4 | 2 | 4,088 |

That is 99.97% against the ICU that the table was made from, and 99.89% against one that is eight years older. The first two sets were used to choose which characters the table covers, and the last two were not.
The first table had 946 bytes and misplaced 140 people: Arabic's hamza makes a letter and not an accent, and we had assumed that Chinese characters are in order by code point. Placing the commonest of those doubled the table.
When it first met the countries it misplaced 23, nearly all in scripts of India.

## The order belongs to the column

We first meant to make it an option of each `order`. But `title < x`, cursors, indexes and the routing of changes by range would all have needed the option too. As a property of the column's type, it is
two lines in `Type.Compare` and in sort keys, and no operator changed. It also suits fractional positions, which must be in byte order in every query.

The price is that every index on such a column has collation keys, even an index of ids that nobody sorts. So the key of lower-case ASCII is as long as the text. A title's key is about twice as long, and that of Cyrillic three times.
A comparison takes about 60 ns and a key 250 to 400 ns. `like 'ab%'` still seeks in an index, since all texts with one prefix lie in one range of this order too.
