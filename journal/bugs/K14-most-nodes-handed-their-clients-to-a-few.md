# K14. Most nodes handed their clients to a few

**Found by.** The project's own run on many machines ([1292](../1292-the-target-once-more.md)).

**How it showed.** An overloaded Postgres answered two of fifteen nodes in time. The other thirteen sent their clients away, and took no new ones.

**Cause.** One node that reached Postgres was proof that the trouble was the asker's own.

**Fix** (internal/session/balance/health.go). A node that only lacks Postgres asks up to sixteen others, waits for the whole round, and hands over only if at least half of those that answer reach Postgres.

**Tests.** `TestANodeKeepsItsClientsWhilePostgresIsSlowForMostNodes` and `TestANodeWithoutPostgresGoesByMostOthersWhoeverAnswersFirst`. The run on many machines was not repeated.

**Cost.** If most nodes really are cut off from Postgres, their clients stay, and their writes wait. A silent peer delays such a hand-over by up to 0.7 s.
