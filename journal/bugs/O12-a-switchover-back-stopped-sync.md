# O12. A switchover back to the former primary stopped sync for good

**How it showed.** On Postgres 17, the primary was switched from A to B, a new epoch began, and the primary was switched back. No commit reached a client again, and a restart did not help.

**Found by.** A tester of the operator's tools.

**Cause.** As a standby, A had kept its own slot, of the earlier epoch. The tailer took any slot of that name for the present epoch's. Its stream then passed the moment at which the publication was dropped, where Postgres fails every time.

**Fix.** An epoch records a place in the WAL from just before its slot was made. A slot that is behind that place ends the epoch. `TestASlotOfAnEarlierEpochStartsANewOne` shows it.

**Cost.** Such a switchover starts a new epoch, so nodes copy Postgres again. `levada.epoch` has one more column.
