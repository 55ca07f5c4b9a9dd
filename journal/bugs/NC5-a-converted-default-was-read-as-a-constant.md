# NC5. A default of a column's former type was read as one of its new type

**Found by.** An independent tester of a new user's app.

**How it showed.** After `timestamp` became `timestamptz`, a pending row showed its default five hours early, and saving the row stored that.

**Cause.** The constant's cast was dropped. Postgres keeps the old type there, and converts at each insert.

**Fix.** A constant of a date, time, float, `bpchar` or `inet` type counts only for a column of that type. Otherwise the value is left to Postgres.

**Tests.** `TestADefaultThatPostgresConvertsIsNoConstant`.

**Cost.** Such a column is `undefined` in a pending row, so `levada generate` gives it another type.
