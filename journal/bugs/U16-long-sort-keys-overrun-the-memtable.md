# U16. Long sort keys overran the memtable

**Found by.** The review of b9051ec.

**How it showed.** A client saved 75 rows with 198 KB of the character U+FDFA in an indexed column, and then updated them all in one small write. Every node logged that its copy was damaged, and copied Postgres again.

**Cause.** Before a tick, the store reserves room for its rows. It allowed twice a cell's length for the cell's sort key. In human order that character stands for 18 letters, and its key takes 22 times its bytes. Russian takes over three times.

**Fix.** The type says how long a key can be (`Type.MaxSortKeyLen`), by counting the letters that the text stands for. The arena also says so at once if more is taken than it has.

**Tests.** `TestNeedIsEnoughForTextInHumanOrder`, and `TestNoCharacterHasALongerKeyThanIsAllowedFor`, which goes through the characters.

**Cost.** One more pass over each indexed text in human order, for each change. The keys are as long as before, so such rows still take many times their size in the copy. Cutting the keys would have changed the order of long texts.
