# FD3. Beside a rule, a row got an id that its default would not give

**Found by.** An independent tester of the fix of G301, which caused it.

**How it showed.** A key's default was `nextval('b_id_seq') * 1000 + 3`, and its table had a rule `INSTEAD` of inserts. A client's new row got the id 2.

**Cause.** Such an insert cannot return its id, so it drew one beforehand, from the column's own sequence.

**Fix.** It evaluates the column's default.

**Test.** `TestAnIDThatIsDrawnAheadIsTheColumnsDefault`.

**Cost.** None measured.
