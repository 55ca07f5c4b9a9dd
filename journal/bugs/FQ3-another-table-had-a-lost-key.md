# FQ3. Another joined table had a lost key (open)

**Found by.** An independent tester of the last repairs.

**How it shows.** Quotes and invoices are both numbered `2027/N`, and a note's target is joined to both. After a restore, a queued note on a lost invoice is saved if a quote has its number. It then belongs to the next invoice.

**Cause.** [FM7's fix](FM7-a-reference-to-one-of-several-tables.md) lets a text pass if any joined table has it. It did not ask which table the note means.

**Fix** (`Joins.OfOtherKinds`). Each join now keeps the texts that its queries and rules ask of the row, such as `kind = 'invoice'`. If a row operation has one join's kind, a table that no query or rule would join to that row no longer speaks for the key. Nor do the column's other rows.
`TestAQueuedWriteStoresNoLostKeyThatATableOfAnotherKindHas` fails without it.

**Cost.** Such a row is refused if its own table has not had that key for a week, even if another note has it.

**What is left.** A mutator's rows are not read for their kind, and neither is a row whose update leaves its kind out. Those two could be built.
If the quotes' join is declared anywhere without a kind, nothing can tell: a note on the quote and a note on the lost invoice are joined alike, and without such a column they are the same bytes.
Refusing every text that the invoices' default could make was weighed. It would refuse each note on a quote whose number is ahead of the invoices', after a restore that lost nothing, which is FM7 again.

**Test of the rest.** `TestAQueuedWriteStoresNoLostKeyThatAnotherJoinedTableHas`, which is expected to fail.
