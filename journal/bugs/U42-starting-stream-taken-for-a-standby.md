# U42. On Postgres 18, a logical stream that was starting could be taken for a standby

**Found by.** A run of the project's own tests.

**How it showed.** In a run of random migrations on Postgres 18, with a role that is no superuser, two of eight databases stopped delivering commits. The run did not show it again, so the cause was found by reading,
and then brought about on purpose.

**Cause.** A standby is a sender that has no database. Postgres 18 lists a session before it has one, and that list is read a moment before the list of senders. A copy's or a tailer's stream that finished
connecting in that moment counted as a standby without a name. It was remembered, and every commit waited for it for good. A role that may see a sender's state was not misled.

**Fix.** A sender counts only if it has a user, which a session gets together with its database.

**Test.** `TestALogicalStreamThatIsStartingIsNoStandby`.

**Cost.** None.
