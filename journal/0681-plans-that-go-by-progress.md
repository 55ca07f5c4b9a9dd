# 681. Plans that go by a lookup's progress

**The problem.** A view should read at most three times the rows of the best available plan in 99% of cases. On generated schemas 90% did ([602](0602-how-good-the-plans-are.md)). The test, its schemas and its way of counting are
unchanged: every seek, row and count is one read, and the best plan pays nothing to be found.

**The result.** The test now asserts 99% on its twelve schemas, and gets 99.2%. But those are among the 60 that we tuned on. **On other schemas it is 98.5 to 98.7%, which just misses.**

| 9,600 views each | before | schemas 101 to 148 | schemas 201 to 248 |
|---|--:|--:|--:|
| within three times the best | 89.8% | 98.5% | 98.7% |
| allowing 100 reads more (40 µs) | 95.5% | 99.5% | 99.6% |
| without a subquery | 96.6% | 99.3% | 99.3% |
| all reads, as a multiple of the best plans' | 1.6 | 1.07 | 1.10 |

"Before" is schemas 101 to 148. We never looked at an outlier of either set, but saw the first set's totals once on the way. The second was run only at the end.

## What was mended

A *driver* is a subquery that is read first, so that its rows say which rows of the list to fetch. The percentages are on schemas 1 to 24, as we went.

**The planner was rebuilt** (`3b92fe4`), which gave 96.6%. We made these changes together, so we cannot say what each gave.

- A driver's rows answer its subquery, as in a hash join. Before, each row that a driver led to was looked up in the subquery's table again, which was a scan if the join had no index.
- A path is priced by the lookup's progress. No count can tell how soon a scan in order will find 50 rows that pass. The planner hopes for the best, and then takes the rest to cost from one to three times what has been spent. It leaves
  a path once another is sure to cost about that much. This is the rule for renting skis until the rent would have bought them, and it needs no statistics.
- A merge of several ranges reads each only as far as the others have come, also through rows that fail.
- An index that another is always at least as good as is never counted, and no range is counted twice. We also priced a count at 6 rows and not 24, and so lookups count after wasting 4 rows and not 32.

**Then the small cases.** Over half of what was left had a best plan of one to three reads: some subquery has no rows, so neither has the list.

- Before it reads anything, a list counts each of its drivers once, the deepest first, and reads one that has next to no rows: 97.5%, and 98.0% with a few thresholds. A query for which that keeps being in vain does it only now and then.
- A subquery whose join is fixed by constants, as in "the comments of issue 7, if that is open", is a driver too: 98.9%.
- A driver without conditions gets a quarter of the budget, and a path is not counted if merely starting it would cost more than the best so far: 99.1%.

## What real apps then showed

The random test was at 99%, and Silverfold still spent [94 million units of work](runs/plans-first-silverfold.json) on hydration, where it now spends [14 million](runs/plans-counts-silverfold.json). The test's queries have at most one subquery
or `or` at each level, and lists of three values. So it could not show these faults (`23c7a0c`), each of which now has a test in `internal/hub`.

- **We tried drivers before unions.** "My photos or my partner's, within this part of the map" read 160,000 positions to save a scan of all photos, although the user's own are far fewer. Drivers are now read in rounds,
  the cheapest anywhere in the condition first.
- Keys from a driver were all fetched and then sorted, although the list was ordered by that key. [Murmurwell's](runs/plans-first-murmurwell.json) posts by tag took 10,300 units, and then 2,000 to 3,500.
- "Is this photo in one of my 100 albums" made a seek for each album, since every index ends with the key's columns. A lookup may now stop its prefix before a list.

## What did not help

| tried | within three times, on the schemas that we were tuning on |
|---|---|
| Letting a driver cost as much as has been spent so far, beside most of the best option | 98.7% against 98.9% |
| Pricing each row that a driver yields at one unit and not two | 98.6% against 98.9% |
| Counting the last winner's index first | 98.8% against 98.9% |
| Keeping the planner's own estimate for a driver that was given up | 98.7% against 98.8% |

## What is left

About two thirds of the misses read under 100 rows too many. Of the large ones, some are a matter of price: the test counts a seek as one read and the planner as three, which is nearer the truth. The others have a driver
whose rows fail a subquery of their own that cannot drive, such as a `not exists`. The best plan drops those rows first. We do not, because the view would then need routes for every row that it had dropped.

The `lookup` type had 43 methods. It is now a lookup, a planner, a choice, a range builder, a merger and a driver, each with its own state and at most 11.
