# RWE7. A swap that a copy repeated cancelled the question about it

**Found by.** An independent tester of the repairs to names.

**How it showed.** Two columns were swapped in a shadow table and in its original, each in a transaction of its own. At the cutover the open question vanished, and after `resume --migrated` a rule guarded the wrong column.

**Cause.** RN3's fix followed the copy's swap as a second one, which gave each name its former owner.

**Fix.** A copy's renames are not followed if they touch a name that has passed on in the original.

**Tests.** Two more cases of `TestNamesThatPassOnAreSeenThroughACopy`.

**Cost.** None.
