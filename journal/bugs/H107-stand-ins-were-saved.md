# H107. Stand-ins were saved over Postgres's defaults

**How it showed.** An app inserted a row, and saved all of it with one change while the insert was pending. A `gen_random_uuid()` token became all zeros, a serial became 0, and an expiry became the present time.
Both writes were reported saved.

**Found by.** A tester of the clients.

**Cause.** A pending insert shows a made-up value for each default that Postgres computes. Nothing told those from the values that the app had chosen.

**Fix** (packages/client/src/replica/standins.ts). Such a row has a symbol, which `{...row}` copies. An update or an upsert of that row, or an insert of a copy into the same table, leaves out a column
whose value is the stand-in that the replica still shows. The first fix let marks count for longer, and [dropped values that the app meant](H180-H181-H182-marks-outlived-their-stand-ins.md).

**Test.** packages/server/test/stand-ins.test.ts.

**Cost.** A pending row with a computed default has a symbol, which `devalue` and deep tests of equality notice. A column cannot be set to its stand-in by saving the whole row ([H184](H184-a-chosen-value-is-taken-for-a-stand-in.md)).

**What is left** is [H120](H120-stand-ins-without-their-marks.md).
