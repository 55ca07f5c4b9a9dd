# OPS16. An older app's writes waited for ever, without a word

**Found by.** An independent tester of upgrades, who also found OPS11.

**How it showed.** After any past restore, a new installation of an app with the client of `cfea3f0c` never saved anything if it wrote before its first sync. It was `online`, with no error.

**Cause.** That client cannot keep a held write, so the node left such a write pending, with all behind it.

**Fix.** A client whose hello lacks `holds` is told `old_protocol` when it writes, or comes back with an id. It keeps its queue, which the next client saves or holds. The waiting, its metric, `resend_from` and the ids for successors are deleted. A program that only reads, on a new socket each time, is still served, since it has nothing to lose.

**Tests.** `TestAClientThatCannotHoldIsToldToUpgradeOnceItMayHaveAWrite`, and `make upgrade FROM=cfea3f0c`.

**Cost.** Apps with that client stop until they are upgraded. The changelog has the step.
