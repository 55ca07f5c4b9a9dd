# FQ3. Another joined table had a lost key (open)

**Found by.** An independent tester of the last repairs.

**How it shows.** Quotes and invoices are both numbered `2027/N`, and a note's target is joined to both. After a restore, a queued note on a lost invoice is saved if a quote has its number. It then belongs to the next invoice.

**Cause.** [FM7's fix](FM7-a-reference-to-one-of-several-tables.md) lets a text pass if any joined table has it. Nothing says which table the note means.

**Why it is open.** We built no fix. Refusing every such text is FM7 again. A join's own conditions, such as `kind = 'invoice'`, could tell.

**Test.** `TestAQueuedWriteStoresNoLostKeyThatAnotherJoinedTableHas`, which is expected to fail.
