# Timing a change of access, and the clients that it does not touch

**Problem.** The lab times a row from the commit that changed it. A change of access breaks that in both directions.

- **Too long.** A client that regains access gets old rows. If such a row had been made by a script with `every_s`, the lab took the patch for a late delivery of that commit. An idle node scored a hot row of 6 s.
- **Too short.** A client never gets the row of a grant or a revocation itself, only its consequences. So the wait counted from the last commit in the patch, however late the patch was.

## What we did

A thin client cannot tell these cases from honest ones, but SQL can. The lab already held back its 200 longest doubtful samples, and had the checker ask [when the row was still out of sight](0232-what-let-a-row-in.md).
Hot rows now take the same way (55de684). For the second case the question is turned round (7c2947a). If a patch moves 20 rows or more that no commit changed, and spans a commit with `every_s`, the checker compares
the rows that the client needs just before that commit and just after. If they differ, the patch is a delivery of that commit.

Two simpler rules were turned down on paper. Leaving every regained row out would also hide a hot row that really was late. Counting every large patch from the commit before it would blame a node for an ordinary refill.

**Bystanders.** One of the bounds says that a large change must not delay a client whose views it misses. The percentile of all commits hides that, because the stall is short and rare. So each large change gives one sample of
`bystander_ms`: the longest wait of any other commit around it, in any patch that it had no part in (55de684).

## What is left

The number 20 is a guess. A deletion in a list moves a few rows that no commit changed, and a change of access usually moves hundreds. A revocation that takes fewer than 20 rows is timed from its patch's last commit, and its client passes for a bystander.
A grant that is not made by a script with `every_s` is timed that way too, which can be too short.

Two false alarms of the TypeScript guests went at the same time (020d9cc). A row of literals shows a JSON `null` and SQL's NULL alike, which had made 3,875 false violations, and a relation hides the column of its name. The checker now accepts either null from a guest, and passes over such a column.
