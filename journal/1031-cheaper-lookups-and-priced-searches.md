# 1031. Cheaper lookups, and searches with a price

**The problem.** Hydration took 1 µs a row where the copy needs 0.23 ([980](0980-the-flat-engines-interface.md)). And Grantham's search of six sales first searched the whole table, and then read the sales anyway.

We hydrated every query of 400 clients of each example (1,500 of Tallyboard) on a node's own copy, after the advisor had built its indexes. In the profile, the store had only a quarter of the time.
About as much went to `access` itself: setting up and clearing a planner and a merger for each lookup, comparing each row with the one before twice, and testing again what the index had just sought.

## Lookups

- **A lookup with nothing to choose reads its range directly.** That is one whose scan is unique, has no rival, or can waste no row. On Tallyboard, half of hydration's time is now under such lookups.
- **A scan runs only the tests that its prefix leaves open.** Under `invariants`, it checks the others.
- **The merger** compares with the last row only where two ranges can have the same row, and keeps each stream's first cell.

| ms in hydration, the best of three | before | with [1030](1030-one-analysis-of-bounds.md) | and these |
|---|--:|--:|--:|
| Tallyboard at scale 0.3 | 2,082 | 1,858 | 1,496 |
| all eleven examples | 6,660 | 6,211 | 5,524 |

**The machine was shared, at a load of 40 to 100 on 32 cores.** 1030 changes nothing for Tallyboard, so its column shows the noise: a tenth, and more for small examples. We did not measure the three changes apart.
Afterwards, the planner's options and legs moved to memory that it keeps. They had been a sixth of the allocations in the profile.

**Not built: fetching rows by key in batches.** `Get` is 17% of what is left on Tallyboard, so overlapping its misses could save under a tenth.

## Searches

A trigram search was priced at 128 rows, whatever the table. But it reads about one posting list for each byte of the pattern, over the whole table. The price is now that, at one row for each 8,192 of the table and each list.
The constant is estimated from Grantham's 1.2 ms for a search, and was not calibrated further. The planner runs a search only once the way that it is on looks dearer, and the user is charged for it.

A *sieve* lets a scan by the equalities pass over the rows that a search has ruled out. Making one read every leaf with a candidate, in all tenants, so a small range never got one.
Now a row's place in the file names its leaf, and a leaf is read only when the scan comes to it. The places are copied to memory when a run is opened (a quarter of a byte a row), since the file's directory has no checksum.

| `by_caption` at scale 0.5, with its index, for the searchers among 1,500 clients | before | with both |
|---|--:|--:|
| views | 106 | 90 |
| work for each | 3,589 | 2,474 |
| µs for each, in three runs | 1,323 to 1,990 | 869 to 1,048 |

We had not expected fewer views. Presumably a row that is passed over mentions nobody, so more users share the common view. We did not measure the price and the sieve apart.

- **Not built: an index of trigrams with the tenant in each hash.** It would make a search independent of other tenants. But each scope needs its own index, and common trigrams would lose their bitmaps.
- **Rejected: testing a pattern's longest literal before the rule.** It would spare the rule's lookups, which are 43% of `by_caption`, and most vain repairs of searches on Quaydesk, Parleyhall and Quillnest.
  But we promise that [a pattern runs only on rows that have passed the rule](../docs/security.md#what-timing-can-tell).
