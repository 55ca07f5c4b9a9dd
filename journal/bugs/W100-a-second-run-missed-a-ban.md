# W100. A write's second run missed a ban

What is left is now a limit, since [Postgres alone does the same](../0927-forbidden-when-the-rule-is-unsure.md#what-postgres-does-too). The rest of this entry is from before that.

**How it showed.** A write runs a second time, firmly, if it takes away its own right or changes a row that grants it. A ban that committed during that run did not stop it in two cases.

- The write's trigger updated the ban, if only to count something in it.
- The rule had a `not exists` inside another, as in "no ban that has no pardon". Neither a new ban nor a withdrawn pardon stopped the write, and that needed no trigger.

**Found by.** The developer who built [the first fix of W100](W100-a-trigger-lifted-the-ban.md). The withdrawn pardon was found by the developer who made this one.

**Cause.** Every firm run assumed that the write might have banned its own user. So its last judgement passed over the write's own rows, and did not judge an inner `not exists` at all, since the write might have deleted the pardon itself.

**Fix** (internal/write/granted.go).

1. A firm run now judges each `not exists` plainly, with the write's own rows, as a first run does. Most writes that run twice have left a team or counted in a board, and pass that.
2. A write that fails it runs a third time. A real ban then fails the first check. Otherwise the write has banned itself, and only now are its own rows passed over.
3. That run's checks lock each pardon that they find, and note the ban's columns by which they found it. Nobody else can withdraw it then. So the last judgement counts a ban as pardoned if it was noted, or if it has a pardon that the write did not make.

No table is locked, and no write waits for its node or for a quiet moment.

**Tests.** `TestABanStopsASecondRunThatUpdatesIt`, `TestABanWithoutAPardonStopsAWriteThatBansItself` and `TestAWriteMayUseUpItsPardonWhichNobodyWithdrawsMeanwhile` fail without the fix.
`TestAWritesLastRunIsNotStoppedByItsOwnTrigger` tries random rules and triggers, since a third run that stopped itself would never be saved. We ran it once with 4,000 rules.

**Cost.** A write that bans its own user runs three times in place of two. Under a nested rule its last run looks up each ban's pardon by itself, and locks it, for which Levada's role must be allowed to update that table.
With 10,000 pardoned bans such a write took 0.4 s, and 4.3 s with no index to find a pardon by.

**What is left.** A write that lifts a new ban still passes, in any run. So does a third run that updates a new ban: the row is then the write's own, like the ban that it was expected to make, and the version before it is visible in none of its snapshots.

**What was rejected,** by reasoning, for the writes that are left.

- `REPEATABLE READ` would keep a trigger from seeing the new ban. But an app's trigger that locks a parent and then counts its children is right only under `READ COMMITTED`, and would break the app's invariants in silence.
  Writes whose triggers count in one row would also fail each other, and `TRUNCATE` lifts a ban at any level.
- A lock on the table of bans, in the third run alone. "An order may be changed until it is closed" makes every closing such a write, and each would stop all writers of orders and wait behind any vacuum, as G26 and G27 did.
