# P32. Promoting the standby that is behind lost a saved write

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** The primary had two asynchronous standbys, and one was away. A write was reported saved, the primary died, and the standby that had been away was promoted without the write.

**Cause.** Since [U15](U15-failover-took-back-a-saved-write.md), a commit was delivered once *some* standby had it. Levada cannot know which one will be promoted.

**Fix.** A commit is delivered once every standby has flushed it. `synchronous_standby_names` is the operator's way to say that fewer will do, and its rule is followed as before.
Standbys without a slot all have the name `walreceiver` unless they are given another, and counted as one. So `levada.standby` now says how many servers have answered under a name at once. A connection that has not answered since
the latest one began is not counted, since it may be what is left of the same server.

**Test.** `TestPromotingTheStandbyThatIsBehindLosesNoSavedWrite`, and `TestCommitsWaitForEachOfSeveralStandbys`, in which one restarts and is then retired. `TestARoleThatMayNotSeeAStandbysProgressGoesByItsSlot` ended by
expecting a delivery while one of two standbys was away, which was this bug. It now expects the wait, and brings that standby back.

**Cost.** Commits arrive at the pace of the slowest standby, and none arrives while any standby restarts or is down. `status`, `doctor` and the log name it, with the ways out.

**What Levada cannot know.** The primary does not see a standby of a standby. A server that has never caught up is not waited for, or seeding one would stop delivery for hours. The documents say not to promote those.

**What a review found (U62).** Since every recorded standby is awaited, one wrong record stops all delivery for good. Two kinds of ordinary work made one. A standby that was given a slot, as Levada's own message advises, was still awaited without it.
Now a new standby with a slot takes the place of an absent one without, if it has the same name. And a role without `pg_read_all_stats` took `pg_basebackup` for a standby if that ran under another name; it is now known by its temporary slot.
The tests are `TestAStandbyThatIsGivenASlotIsNotAlsoAwaitedWithoutIt` and `TestABackupUnderAnotherNameIsNoStandby`. A standby without a slot that is replaced under another name cannot be told from one that is away, and still needs the operator.

**A standby whose clock ran ahead counted twice (U70).** If it had no slot and came back while its last connection still lingered, that connection's last answer seemed later than the new one's start: the first time is the standby's, the second the primary's.
Two servers were recorded, and delivery stopped for good. Now no clocks are compared. `levada.sender` has the WAL's position when a tailer first saw each connection, and one counts only once it has flushed past that of the latest.
So a second standby of one name counts up to half a second later, and `doctor` shows one until a tailer has run. The test is `TestStandbysOfOneNameAreCountedWhateverTheirClocksSay`.
