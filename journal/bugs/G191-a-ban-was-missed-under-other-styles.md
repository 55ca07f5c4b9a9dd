# G191. A ban was missed under another `DateStyle` or `extra_float_digits`

**How it showed.** A database had `DateStyle = 'SQL, DMY'`, and a rule had a subquery on a `timestamptz`. In Shanghai's zone a booking was saved although its time was closed while it ran, and a valid one stayed pending.
In Jakarta's zone every such write was `bad_write`. With `extra_float_digits = 0`, a rule on a float missed its ban in the same way. The last release has this too.

**Found by.** A tester of the fixes of write rules.

**Cause.** A write notes as text the values for which its rule has held, and judges those again at its end. They were printed in the session's styles. "CST" reads back as a zone in America, "WIB" not at all, and the float was cut short.
The same went for the row that is tried with its defaults and triggers after a failure, and for the constants in those defaults and triggers.

**Fix.** All these are printed by functions that set the two styles for their own duration: `levada.text_of`, `levada.default_text` and `levada.trigger_text`.
So is an array that an update compares with the stored one, in order to keep its bounds. There, a change in a float's last digits was reported saved, and not made. The developer who fixed the rest found that.

**What was rejected.** To set the styles for the session is shorter, but changes what the app's triggers and defaults get from `x::text`.

**Tests.** `TestARuleIsJudgedAgainByExactValuesWhateverTheStyles`, `TestDefaultsAndTriggersAreTriedOnExactValuesWhateverTheStyles` and `TestAnArrayWithBoundsIsUpdatedThoughItPrintsAsTheNewValue` fail without the fix.
The first also checks that a trigger keeps the session's styles.

**Cost.** One call of a function for each value that is noted, and two for each array that is updated. The installed SQL has changed.
