# FB3. File names in an ORM's transaction cost quadratic time

**Found by.** An independent tester of the mutators' fixes. [The fix of H121](H121-settings-outlasted-a-transaction.md) had caused it.

**How it showed.** 5,000 inserts of names such as `IMG_7.jpg` in one transaction ended as `gave_up`.

**Cause.** Each dotted value may be a setting's name. Each new one had all earlier ones read again, with all of Postgres's own settings.

**Fix.** Only the new name is read. One that Postgres still does not know when the transaction's turn ends is forgotten.

**Tests.** packages/server/test/settings.test.ts counts how often a name is asked about.

**Cost.** A statement with a new dotted value still takes one more round trip.

**What failed.** Looking only at statements that call `set_config` was turned down, since any function may set the name that it is given.
