# H107. Stand-ins were saved over Postgres's defaults

**How it showed.** An app inserted a row, and saved all of it with one change while the insert was pending. A `gen_random_uuid()` token became all zeros, a serial became 0, and an expiry became the present time.
Both writes were reported saved.

**Found by.** A tester of the clients.

**Cause.** A pending insert shows a made-up value for each default that Postgres computes. Nothing told those from the values that the app had chosen.

**Fix** (packages/client/src/replica/standins.ts). The row has a symbol for each stand-in, which `{...row}` copies. A row operation leaves out a column that still has the marked value.
This holds for an update, an upsert and a copy, and also for a form that keeps the row until long after the insert was saved.

An app can mean the stand-in's value: a form adds a tag to the empty list, saves, removes it, and saves again. So a mark stops counting once a write on the device has changed that cell. The last 10,000 such cells are remembered.

**Test.** packages/server/test/stand-ins.test.ts.

**Cost.** A pending row with a computed default has symbols, which `devalue` and deep tests of equality notice. A column whose stand-in is saved back unchanged cannot be set to that value by the same write.

**What is left** is [H120](bug-H120-stand-ins-without-their-marks.md).
