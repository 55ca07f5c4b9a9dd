# RVC7. On a phone, a narrower query made a form forget its pending writes

**Found by.** An independent tester of conditions and files.

**How it showed.** A list had only `id` and `title`. A form on the whole row, with a pending edit that was then rejected, replaced another user's text.

**Cause.** A form's row takes the pending writes of a later result that has the same values. Only that result's columns were compared.

**Fix.** The later row must have all the fields of the form's.

**Tests.** `TestANarrowerQueryDoesNotHideTheWritesThatAFormShowed`.

**What failed.** Taking any result with equal values let an older, closed one replace the form's writes, so that a good edit was rejected. An independent tester of the repairs found that, and only the latest result counts.

**Cost.** None.
