# DEV23. Of 150 rejected writes, only 100 were kept

**Found by.** An independent tester of the TypeScript client. The manual admitted it.

**How it showed.** A technician added 150 readings offline to a job that somebody deleted. The first 50 were gone from the device.

**Cause.** The list kept 100 rejected writes, while a queue has up to 10,000.

**Fix.** It keeps 10,000, in both clients.

**Tests.** "a long run of rejected writes is kept" and "the list has room for a whole queue of rejected writes" in packages/client/test/kept.test.ts, and the test of the limits in client/core/kept_test.go.

**Cost.** An app that never discards a write now keeps more of them, and reads them at each start. The Go client stores them with each save.
