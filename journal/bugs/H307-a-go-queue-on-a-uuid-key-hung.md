# H307. The Go client all but hung over a queue of writes to a table with a uuid or text key

**Found by.** A tester.

**How it showed.** 2,000 inserts that were queued offline took 37 to 58 s to drain, where integer keys took 1.8 s. Of 5,000, one was settled after
90 s. The client held its lock meanwhile, so `Write`, `Open` and `Close` waited too.

**Cause.** To find a row by any key but an integer, a pending write used an index of the whole table, and every change dropped that index. So each
write built it anew, and each patch replays every pending write.

**Fix.** A key whose values have one spelling, such as a uuid or a text, is looked up by its bytes. For the other keys, such as `numeric` or `citext`,
the index is kept current once a write has needed it. The 2,000 inserts now take 1.8 s, and the 5,000 take 5.5 s.

**Test.** `TestAWriteDoesNotIndexItsTableAnew` counts allocations. `TestAKeyIsFoundInAnySpellingAfterEachChange` checks the index that is kept.

**Cost.** The memory of that index. Each patch still replays every pending write, as it does for integer keys.
