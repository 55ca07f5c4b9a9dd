# ST2. Sort keys of long texts took gigabytes

**Found by.** An independent tester of the node's copy.

**How it showed.** One user saved 16 titles of 1 MB in a column by which a list is ordered. The node went from 28 MiB to over 2 GiB, and other users waited for 6 to 14 s.

**Cause.** Every index stored each row's whole sort key, which in Levada's order is up to 30 times the text. The tick made those keys, and routing made them again for their first eight bytes. To make or compare a key, the text was first expanded to 8 bytes for each letter.

**Fix.** An index other than the primary one stores the first 4 KiB of a key, and a digest of the row's primary key. A scan gathers the entries that were cut to the same bytes and sorts their rows, so the order is exactly as it was.
Keys are made piece by piece and only as far as they are needed, and a comparison makes none. The primary index cannot be cut, so a row write may not insert a key of over 8 KiB.

**Tests.** `TestAnIndexOfLongTextsIsFarSmallerThanTheyAre`, `TestRowsWhoseKeysAreCutComeInTheirExactOrder` and `TestLongTextsCompareAsTheirKeysAndTheStartsOfThose`. The store's model now expects a count, which is an estimate, to take in the rows that tie with a cut bound.

**Cost.** The copy has format 10 and local indexes 5, so both are rebuilt. A scan that meets rows whose keys share their first 4 KiB reads all of those rows. A list that ends at a long text still makes that text's whole key when it refills.

**What failed.** Our first piecewise key trimmed the whole level after each piece, which took quadratic time. We turned down sorting by only the start of a text, since released clients have the order built in.
