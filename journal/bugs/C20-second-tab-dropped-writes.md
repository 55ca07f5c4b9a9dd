# C20. A second tab made a full tab drop its writes

**Found by.** The review of b9051ec.

**How it showed.** A leading tab's storage filled up offline, and another tab took the lead. The first tab reported the writes that it had made since
as `unknown`, and nobody sent them.

**Cause.** A tab that goes on alone marked all its writes as perhaps sent, also those that only it had.

**Fix.** It gives up only the writes that are on the device. Two suspicions nearby were mended too. A session that took a new id during the failing
exchange no longer sends the device's writes under it. A leader that reads another leader's commit ends its session at once.

**Test.** "storage that is full loses no write" in packages/client/test/chromium.test.ts.

**Cost.** None that we know of.

packages/client/test/handover.test.ts has a test for each of those two suspicions, and both were real: a write was saved twice, and one was wrongly rejected.
