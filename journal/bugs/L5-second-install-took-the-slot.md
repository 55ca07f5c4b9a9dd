# L5. An install that had lost its slot to another stayed ready

**Found by.** The review of b9051ec.

**How it showed.** A second single-process install took the slot, and the first served old rows for ever.

**Cause.** A node without `--log` did not watch its health at all. Now every node does.

**Fix.** See [P3](P3-cut-off-node-stayed-ready.md).

**Test.** `TestAnInstallWhoseSlotAnotherHasTakenIsNotReady`.

**Cost.** None beyond that.
