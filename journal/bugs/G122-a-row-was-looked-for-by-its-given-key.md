# G122. A written row was looked for by the key that was given, and another row could be judged in its place

**How it showed.** The rule was "members may add members", and a trigger stored `lower(email)`, a column of the key. To add "Bob@example.com" was `forbidden`. So was a key that its column rounded.

It also let a write past its rule. If a trigger made a taken key unique, the row that had the given key was judged instead. A new row that broke its rule by being in the table was then saved, as a write that bans itself is.

**Found by.** A tester of the fixes of write rules, who suspected the second part by reading. The developer who fixed it showed that part.

**Cause.** If a rule reads its own table, a last statement tests the row with the change in that table. That statement found the row by the given key.

**Fix.** The change notes the stored key in a setting if that differs from the given one, and so does an upsert that meets its row as a conflict and changes nothing. The last statement looks for the noted key.

**Tests.** `TestARowIsFoundByItsKeyAsItIsStored` and `TestAnotherRowIsNotJudgedInPlaceOfTheWrittenOne` fail without the fix.

**Cost.** Two or three more calls of `set_config` for an operation whose rule reads its own table.

**Why the key is not always noted.** It is noted as text, which a database with `extra_float_digits = 0`, or a `DateStyle` that abbreviates zones, does not always read back as the same value.
`TestAKeyThatIsStoredAsGivenNeedNotPrintExactly` guards that. By reading, such a key was still not found there if a trigger had changed the key. Since [G191](G191-a-ban-was-missed-under-other-styles.md) the text is exact.
