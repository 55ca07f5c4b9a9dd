# C4. A long queue on full storage was never sent

**Found by.** The review of b9051ec.

**How it showed.** With a full disk and thousands of queued inserts, the client reconnected for ever with `write_gap`.

**Cause.** A session whose storage had failed acknowledged no outcome, so that a reload or another tab could still learn them. The ledger takes no
further write once it holds 64 KiB of results.

**Fix.** At `write_gap`, such a session acknowledges what it has reported. If there are other tabs, which could then take a rejected write for saved,
it leaves the remaining queue to them instead.

**Test.** packages/client/test/full.test.ts.

**Cost.** One more connection for each 64 KiB of results. With other tabs, the remaining writes are `unknown` in the tab that failed.
