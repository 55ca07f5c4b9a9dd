# Matching a mutator's temporary ids by the rows' values

Replaced by [2130](2130-a-new-row-has-a-label.md).

**Problem.** Position does not identify a row across a mutator's runs ([WR8](bugs/WR8-temporary-ids-by-position.md)). Nor does equality: times, random values and the next free number differ in ordinary use.

**Options.**

- The backend reports hashes of its rows, and the client matches. That tells a client about values that it may not read.
- The client matches against its replica. The saved rows are there only if a query covers them.
- Postgres matches against the stored rows. That would serve backends in any language, but puts a read of the app's tables into `levada.report`.
- **The write carries its first guess, and the backend matches.** We chose this, and built no other.

**The rule.** If both runs made as many rows in a table, a column in which they have no value in common is passed over. In all others a row must agree with exactly one row, which fits no other.
Rows that the device cannot tell apart are interchangeable. After a read, the text that names a row must agree. If the device made more rows, none is matched, so a client cannot try many values against one hidden row.

**What no rule can tell.** A row that differs only in numbers or times is taken for the same row, since the next free number looks just so. So is one whose text from the arguments agrees while other text differs.

**Other backends.** `levada.vet_ids` believes the order of a backend that does not match only if the counts agree, and the table has one row or the device had read nothing.
A write that an earlier release stored takes its guess from its first replay. One from an earlier client is still matched by position.

**Copied values: built and undone.** A payment that copies another bill's amount passes for the one that the device has shown. We had the backend demand agreement in each number or time that equals one in a row that it has read.
That [guessed a copy from equal values](bugs/FH5-an-equal-number-passed-for-a-copy.md), and was wrong both ways. Nor can reads and writes tell a computed value: `bill.amount + 1` makes another row, and `last.number + 1` the same one.
