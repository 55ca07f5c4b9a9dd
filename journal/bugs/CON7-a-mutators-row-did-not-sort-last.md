# CON7. In Go, a mutator's new row did not sort last after a restart

**Found by.** An independent tester of connectors.

**How it showed.** A list of the latest three messages showed `d c h` while its mutators were pending, and `h g f` once they were saved.

**Cause.** Guesses drew ids from a counter of their own, which began at random in each launch.

**Fix.** Guesses and inserts share one counter, which begins above the pending ids.

**Tests.** `TestNewRowsSortInTheirOrderWhoeverMakesThemAndAcrossRestarts`.

**Cost.** None.
