# G304. A standby that reconnected was awaited twice, and delivery stopped

**Found by.** A tester, with the black-box check at seed 360004.

**How it showed.** An asynchronous standby with a slot reconnected. Levada then also waited for a standby of that name without a slot, and no commit reached a client until an operator deleted its row from `levada.standby`.
That took a few reconnections if Levada's role lacked `pg_read_all_stats`, and 1,743 with it.

**Cause.** A sender has no slot from its connection until it begins to stream, and again as it ends. A look in that time recorded a second standby.

**Fix.** A new row without a slot is also noted in `levada.newcomer`. It is awaited like any other, also while it is away, but is forgotten once its name is connected only with a slot.
It stops being a newcomer when two looks have seen the same process stream without a slot. A role that cannot see a sender's state goes by a minute instead.
To forget the row only when the same process is seen with a slot would not do: a handshake fails for as long as the last connection still holds that slot.

**Test.** `TestAStandbyThatReconnectsIsNotAlsoAwaitedWithoutItsSlot`.

**Cost.** The installed SQL has a further table. A real standby without a slot is forgotten if it leaves while it is a newcomer, and another of its name has a slot. It had then been seen once, or had held up all delivery for under a minute, for want of the grant.

**What it does not mend.** A row that an earlier release has recorded stays until it is deleted. So does one for a handshake that hangs for over a minute, if the role lacks the grant. The log names the statement that deletes it. `TestAStandbyWhoseHandshakeTakesAMinuteIsAwaitedOnce` shows the latter, as a known bug.

The cost above is open as [G500](G500-a-new-standby-is-taken-for-a-namesake.md).

**Later.** [The operator now names the standbys](../0920-the-operator-names-the-standbys.md), and the rule of one minute is gone.
