# O102. A failed mint after a failover stopped sync

**How it showed.** The promoted primary had an idle slot for the former one, as cluster managers keep. The tailer was restarted while it minted the next epoch. Every commit then waited for the dead server.

**Found by.** A tester of the operator's tools.

**Cause.** A tailer takes an idle physical slot that no tailer has seen for a standby's, except just after a promotion. It knew the promotion by the timeline in the epoch's row, which a mint deletes first. So any second attempt took the slot for a standby's.

**Fix.** A tailer that finds a promotion records the slots as seen, before it does anything else. `TestAPromotedPrimaryHasNoStandbyAlsoIfItsFirstMintFails` shows it.

**Cost.** None. A slot that is made during the failed attempt still counts as a standby's, like any that is made while no tailer runs.
