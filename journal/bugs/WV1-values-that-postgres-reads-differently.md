# WV1. Three values were not read as Postgres reads them

**Found by.** An independent tester of values gave two leads, and we found the third while following them.

| how it showed | cause | fix |
|---|---|---|
| An array of `timestamptz` with no offset was rejected. | Only a single such time was left to Postgres. | So is an array. The Go client shows it as absent meanwhile. |
| JSON or arguments with 15 numbers like `1e-300` were rejected. | Each counted as 300 digits against the guard for numbers like `1e131071`. | Numbers in a double's range may add 1 MiB, which a message could have carried anyway. |
| `1e-50` was stored in a `real` as 0. | Go's parser rounds it without an error. | The write is rejected, as in Postgres. |

**Test.** `TestAWriteStoresWhatPostgresWouldForTheSameText`.

**Cost.** A write's floats are parsed twice. A program that relied on that rounding must round for itself.
