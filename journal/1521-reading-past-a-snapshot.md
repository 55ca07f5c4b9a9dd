# Reading past a snapshot

**Problem.** A mutator at `REPEATABLE READ` cannot see a ban that was inserted after it began ([N11](bugs/N11-mutator-after-a-ban.md)). We had believed that no query of its transaction can.

**Options.**

- **A second connection.** We had built this. Each backend had to do it itself, and it took a place in the pooler.
- **Refusing a commit with no proof of such a look.** That would stop backends that follow an earlier manual.
- **A look from inside a cascade.** We chose this. A foreign key's action must find rows that the transaction's snapshot hides, so Postgres runs it in the latest snapshot. A `STABLE` trigger on the cascade's table reads in its statement's snapshot, and so sees every commit.

The trigger is for the statement, so its table stays empty. Nothing that a `serializable` transaction reads there is ever written.

**Risk.** Postgres's manual does not say which snapshot a cascade uses. `TestABanThatIsANewRowStopsAMutatorUnlessThatMadeIt` fails if a version changes that. If the cascade does not run at all, the write waits.

**A wrong guess.** We took this look to replace the second connection. But it sees the mutator's own changes too, and those [can cover a ban](bugs/FN8-the-look-at-the-commit-missed-bans.md). The second connection is back, and this look guards the backends that have none.
