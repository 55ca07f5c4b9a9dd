# R-ADM9. A form's row from before a restore had no basis

**Found by.** A review of conditions.

**How it showed.** A form stayed open through a restore. Its condition then passed on another row with the same id and version.

**Cause.** A write's basis was that of the app's latest rows, whatever its `seen`.

**Fix.** When the epoch changes, a client remembers the rows that the app had. If a later `seen` of one differs from the present row, the write gets the former basis too.

**Tests.** `conditions.test.ts`, and `TestAFormFromBeforeARestoreIsHeld`.

**Cost.** Until the app restarts, a form on such a row that was opened after the restore is held too, if its `seen` is out of date or has been edited.
