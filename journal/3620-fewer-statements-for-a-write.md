# 3620. Fewer statements for a write

**The problem.** At full size, on slower machines than before, Postgres was 90% busy and delayed every commit. Clients' 1,020 writes a second took 2.7 of its 8 cores, as much as the app's own 2,000.
A transaction had 2.5 writes, and a write seven statements. The profile was flat: starting executors, preparing PL/pgSQL's expressions, and checking plans. Postgres does the second anew in each transaction, and all three on cold caches.

We suspected the fixes since `f8299e67`. Side by side at 42 writes a second, a write cost 1.89 ms there and 1.95 now, so that was wrong. But the lab's light clients give their writes no names and no origins. With those, as real clients send them, it was 2.7.

**The method.** A program compiled Tallyboard's mix into shared transactions, 70% of the writes being a client's first. It ran 50 a second on one connection, and read that backend's CPU time.
All variants ran at the same time on the same three busy cores, each with its own Postgres 15, three times over. Only hopeful attempts ([1072](1072-writes-that-share-a-transaction.md)) are in these figures.

| | µs a write | statements a write |
|---|--:|--:|
| before | 816; 840; 865 | 6.9 |
| **after** | **580; 589; 602** | 4.8 |
| … but with every last look | 687; 696; 788 | 6.0 |
| … but with a check before each change | 602; 620; 632 | 5.7 |
| … but with one `levada.expect` | 606; 628; 700 | |
| … but with a first write's former claim | 567; 661; 676 | |
| after, with 5 writes in a transaction | 407; 430; 449 | 4.0 |
| with names and origins: before | 937; 1,052; 1,064 | |
| … after | 671; 719; 777 | |

## No last look at a rule that its locks keep true

A write locks the rows that grant it, notes the rows for which its rule has held, and judges those again at its end. If that fails, it runs again *firmly*: it locks every such row `FOR NO KEY UPDATE`, and judges only each `not exists` again.

Take a rule with no `not exists`, in which every `exists` at every depth names the user, as a membership does. The first attempt already takes the firm one's locks for that.
No other transaction can change or delete a locked row before we commit, and no new row can make such a rule fail. So only our own transaction can fail the last look, and the firm attempt would then save the write with the very same SQL.
A hopeful attempt now uses that SQL at once. It runs no trigger or other code of the app's, so only a later operation can take the right away, and those are judged in their turn.
Nor need it take the turn by which two writes that revoke each other's rights are ordered, since nobody can revoke its own. Every other rule, and every other attempt, keeps the last look.

## One statement for the check and the change

The check came first so that no constraint could tell a stranger about other rows, and so that a trigger could not make a grant anew. A hopeful attempt explains no failure and has no triggers.
So an insert or an update now has the plain rule in its `WHERE`, and the rule with its locks in `RETURNING`. An update locks its row before its grants, as it did.
Two steps remain if the rule reads the written table, or if an update changes a column by which its grant is found. In all hopeful statements, the arms that only told failures apart are gone. That gained more than the merging.

## The rest

- **`levada.expect` was planned twice in each transaction.** The claim called it in Levada's search path, and the operations in the app's. The claim now has a function of its own.
- **A client's first write** ran an `UPDATE` that found nothing, and a `SELECT`, before its `INSERT`. It now tries the `INSERT` first. The gain is within the noise of the table.
- **A rejection** planned the search for triggers at each call, which took 0.7 ms.
- **Groups gather for up to 100 ms,** not 50. A transaction costs about 0.9 ms whatever it holds, which is now more than its writes add. Nothing changes while one takes under 12 ms.
  The price is up to 50 ms more for a write to settle on a slower Postgres, and half the rate there for a few clients that each await their last write. We measured the cost of larger groups, and not this change at full size.

## What we did not do

**Remember a write's SQL for each shape.** Compiling took 20.7 KB and 424 allocations a write, which at full size was 3% of a node's garbage and 0.6% of its time. With fewer statements it takes 11.3 KB and 222.
The key would have to hold all that a statement depends on, and to miss a part would run another write's rule. That is not worth a third of a percent.

**Merge the claim's questions.** It reads the seal three times, in functions that restores rely on, for about a quarter of a transaction's fixed cost.

**A rejection still takes three transactions** after its group's, since a rule that fails is tried again in case a partition was being attached.

## What failed

Dropping an arm first left its argument behind. Postgres refused the statement, and since a hopeful failure is silent, every such write would merely have become slower. Builds with invariants now check that each argument is used.
`TestAHopefulAttemptSavesJustWhatTheOrdinaryOneDoes` compares both attempts over 49 pairs of rules. `TestARevocationStopsAHopefulWriteOrWaitsForIt` revokes while a write waits, both before and after its check.
