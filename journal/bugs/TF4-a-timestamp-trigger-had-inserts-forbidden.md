# TF4. Beside a trigger, an insert was forbidden although its user could read it

**Found by.** An independent tester of clients.

**How it showed.** A migration moved a serial key's default into a function, in tables whose trigger only set a timestamp. Two queued writes were `forbidden`: one whose key also had `at DEFAULT now()`, and one that inserted a project and then the membership that shows it.

**Cause.** [The fix of FP5](FP5-a-placeholder-default-told-a-hidden-id.md) tests the read rule beside any trigger. That test was left out if another column of the key had a default, and it ran only straight after the insert.

**Fix.** The row is found by its id and the given columns of its key, and every match must be readable. An insert that fails the test at once is tested again after its write's last operation.

**Test.** `TestAnIDIsToldBesideATriggerIfItsUserMayReadTheRow`.

**Cost.** One more statement for such an insert. The write's later operations now run before the refusal, so their failure can test a guess at an id that a trigger has copied. No message has the id.

**What was not chosen.** A test at the end alone would reject a write that inserts a row and then deletes it or hands it over.

**What stays open.** A deferred trigger runs after that test: `TestAnIDIsToldIfADeferredTriggerShowsItsRow` is expected to fail. By reading, the row is also missed if a trigger changes a given column of its key.
