# CI63. An open bug's test lost the sign of its bug

**Found by** CI, in two of five runs.

**How it showed.** The test of [SK1](SK1-the-labs-tabs-waited-for-its-other-guests.md) failed "for another reason": the program of the lab's guests had ended with no word of a held database. CI's logs of it were gone.

**Cause.** One of ten runs on crowded cores ended in the same way. SK1 had struck one tab, which went on in memory. The other tab therefore never learned of its writes, and that ended the program.
The first tab's failure was among the notes, which the lab asks for only at the end.

**Fix.** A guest's fault is printed at once. If the sign is still missing, the script prints the program's error. The pattern and the run are unchanged.

**Test.** `lab/known/sk1.sh`. In that run, only the new lines had the pattern.

**Cost.** None.
