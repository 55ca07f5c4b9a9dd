# D1 to D7. Exceptions in the documents that were open bugs

**Found by.** The comparison of each promise with its first wording.

**How it showed.** We compared each promise with its first wording. Seven had gained an exception, or had one on another page, with no known issue and no test. Each promise now has its full strength again, and each break has a test that is expected to fail. All seven were open when we wrote this.

| | promise | what happens | why it is open |
|---|---|---|---|
| D1 | 82 | `not (meta.org = claim)` lets in the claim `"7"` where the row has `7`. | [Since fixed](D1-a-claim-of-another-type-passed-a-denial-by-json.md). |
| D2 | 27 | A write is given up although the cause of its backend's 500 would pass. | [The node cannot tell that from a mutator that always crashes](W63-given-up-for-trouble-that-would-pass.md), which must be given up. |
| D3 | 2 | A very old backup of a device repeats its queued writes. | [Since fixed](D3-a-very-old-backup-repeated-its-writes.md). |
| D4 | 70, 80 | A query's time tells of hidden rows. | A node must look at a row to find that it is hidden. [The engine that let no hidden value steer](../0410-a-hidden-value-steers-nothing.md) made honest searches over ten times dearer. |
| D5 | 70, 80 | The bound on a write tells the length of what is hidden in its rows, and a resume tells that a hidden column has changed. | The bound protects the log, which carries whole rows. [It has been narrowed, and no bound can close it](D5-the-bound-on-a-write-tells-a-length.md). |
| D6 | 69 | A broken constraint is told as `forbidden`. | [Postgres does not show what a trigger made of a row that it refused](K9-a-constraint-was-told-as-forbidden.md). |
| D7 | 34 | A busy node keeps its clients for 10 s more. | It is [fixed](D7-a-busy-node-kept-its-clients.md). |
