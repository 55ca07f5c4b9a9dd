# O7. A broken handshake stopped sync until an operator answered

**Found by.** The project's own fault runs.

**How it showed.** With a role that lacks `pg_read_all_stats`, a standby's connection that broke before it took its slot was awaited for good, as a replica without a slot.

**Cause.** Such a role sees only a connection's name, so the two look alike.

**Fix** (`retried`). Such a sighting is dropped when all its connections have gone, and a new one of that name takes a slot. The name proves nothing. What makes this safe is that only a replica which `levada standbys` has listed may be promoted, and a sighting that it has listed is never dropped.

**Tests.** `TestABrokenHandshakeIsForgottenWhenItsStandbyGetsThroughUnlessItWasListed`.

**Cost.** Under such a role, a real replica without a slot, which is away and was never listed, stops being awaited when a namesake reconnects. Nothing had been delivered while it was connected.

**If it was listed while away,** it may be promoted only once it has caught up again. So it is dropped as well, provided that a tailer has watched ever since, and no further connection of that name has ended without a slot
(`TestABrokenHandshakeThatWasListedNeedsNoWordUnlessItsNameHasFollowedSince`). Otherwise this role sees just what it would of a real replica that the operator may promote, so it has to ask.
