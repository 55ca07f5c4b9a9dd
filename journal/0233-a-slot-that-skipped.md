# A slot that skipped

`failover-postgres` on Tallyboard (`6d8504c`, seed 2302) failed with 56 violations of promises 4, 5, 11 and 22. Two clients had an
issue with values that, by the checker, Postgres never had. The change was stamped in the millisecond in which the standby was killed. It looked like
the worst thing that this fault can find: a commit shown to clients, and then lost.

**It was the checker that had lost it.** The clients had been reset in the new epoch, whose only copy came from the new primary, so
that had the commit. The standby had received it just before it died, too late to say so. The checker's capture takes no commit before
the standby confirms it, and expects the rest from its slot on the new primary.

The lab carries that slot over by copying its file. A slot starts again from an earlier point of the WAL. If transactions were open there, it
needs a snapshot that Postgres saved in another folder, and the old primary's log showed it using one. Without that, Postgres looks for a later point
with a clean start, and **skips every commit before it, with no error.** `TestASlotThatIsTakenOverMissesNoCommit` makes this happen every time. The
snapshots are now copied too.

It got in because both conditions are rare: nearly always the capture already has all that the standby has. Of this fault's runs, only this one
is known to have met them. The error was on the safe side, as a missing commit makes right rows look wrong.

Levada itself is not exposed. It keeps an epoch across a failover only for a failover slot of Postgres 17, which the standby keeps usable itself.
Any other slot that turns up on a new timeline ends the epoch. Somebody who copied the file of a failover slot by hand would get past that, so
[postgres.md](../docs/standbys.md) now warns against it.
