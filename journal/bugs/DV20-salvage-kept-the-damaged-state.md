# DV20. Salvage kept the damaged one of two states

**Found by.** A review of the fixes to [damaged SQLite files](FP3-damage-that-sqlite-does-not-notice.md).

**How it showed.** One byte of the state's record changed in the table, and left valid JSON. Every queued write ended as `unknown`, though the queue's copy had the sound state.

**Cause.** Of two values that both parse, salvage took the table's, and left it to the client to check the checksum. By then the other value was gone.

**Fix.** Salvage takes the value that passes the client's own check.

**Test.** "a queue is sent though its state in the table is other valid JSON" in packages/client/test/salvage.test.ts.

**Cost.** None. If an app's own driver encrypts the values, salvage sees no checksum, so both copies look sound, as two texts of a write do.
