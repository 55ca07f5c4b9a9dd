# H308. Writes in a loop froze the page while a list had a count for each row

This bug is narrowed, and still open.

**Found by.** A tester.

**How it showed.** Beside a list of 50 issues with the count of each one's comments, 2,000 inserts in a loop held the thread for 38 s. With the comments
themselves in place of the counts, they took 0.5 s.

**Cause.** To guess a count, the client takes back all pending writes, looks at the confirmed rows, and lays the writes on again. It did that for every
parent after every write.

**Fix.** While writes are only added, and the confirmed rows stay the same, only the parents whose rows a write touches are counted again. The 2,000
inserts now take 1.3 s.

**Test.** packages/client/test/view.test.ts counts the recounts.

**What is left.** Each recount still takes back every pending write, so the time still grows with the square of their number, and a patch still
recounts every parent. packages/client/test/h308.known.ts shows the first. Keeping each parent's confirmed rows and its total from one write to the next
would end both. That was not built: it changes how every aggregate is guessed, and a mistake there is a wrong answer in place of a slow one.
