# S7. Two citext keys that differ in a final sigma stopped all sync

**Found by.** The review of b9051ec.

**How it showed.** On an ICU database, one user inserted "İΣ" and "İσ". Postgres saved both, and every copy then failed with "two rows of tag have the same key".

**Cause.** The rule for a final sigma in `x/text/cases` is not ICU's.

**Fix.** `row/fold.go` has ICU's rule. Where it depends on a character that another version of Unicode may class otherwise, the sigma stays a capital, so that the text equals neither spelling.

**Test.** `TestCitextKeysAreFoldedAsPostgresFoldsThem` compares every character before a sigma, and random texts, with two versions of ICU. `TestCitextKeysThatOnlyPostgresToldApartAreAllSynced` has a client write such keys.

**Cost.** A sigma beside such a character can make `=` miss a row that Postgres finds.

**What is left.** Breaking ties in the primary index by the key's bytes was considered. It would keep the copy whole, but `=` and rules would then find two rows for one key, and gates and routes count on there being one.
