# FQ3. Another joined table had a lost key (open)

**Found by.** An independent tester of the last repairs.

**How it shows.** Quotes and invoices are both numbered `2027/N`, and a note's target is joined to both. After a restore, a queued note on a lost invoice is saved if a quote has its number. It then belongs to the next invoice.

**Cause.** [FM7's fix](FM7-a-reference-to-one-of-several-tables.md) lets a text pass if any joined table has it. It does not ask which table the note means.

**Why it is open.** Refusing every such text is FM7 again. We built a fix that read a join's own conditions, such as `kind = 'invoice'`, and took it out.
It rejected good writes ([FR4](FR4-an-unchanged-target-was-rejected.md)) and still let bad ones pass ([FR3](FR3-a-kind-was-overruled-by-the-rest-of-the-write.md)). It did not read the kinds of a mutator's rows, or of an update that leaves its kind out.
If a join is declared without a kind, nothing can tell: a note on the quote and a note on the lost invoice are the same bytes.

**Test.** `TestAQueuedWriteStoresNoLostKeyThatAnotherJoinedTableHas`, which is expected to fail.
