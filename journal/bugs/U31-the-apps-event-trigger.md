# U31. Values that the app's own event trigger gave a new column were lost

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** An event trigger that fired before Levada's updated a column that had just been added. Every node showed the column's default instead.

**Cause.** The update came before the note, so the new column was left out of it. The note then said that every row has the default.

**Fix.** A change with a column that the note lacks is remembered, and a column that the next note adds is then backfilled.

**Test.** `TestAnEventTriggerOfTheAppsMayFillANewColumn`.

**Cost.** None.
