# H600. One forged field, given to many rows, froze the backend

**How it showed.** A mutator applied one patch to many rows, as in `ids.map((id) => tx.update("book", { ...patch, id }))`. A client put a large field in that patch, and called it a relation in its hints.
A write of 94 kB froze the backend's process for over 25 s, and took 1.6 GB. No release had this.

**Found by.** A tester of the fix of [H430](H430-forged-hints-froze-the-backend.md).

**Cause.** The field's value was encoded and compared anew for each row, and each copy was kept until the run ended.

**Fix** (packages/server/src/passed.ts). One run compares at most 512 KiB of JSON, its arguments included. Past that no hint counts, so a field that the backend does not know fails the write, as it did before there were hints.
The tester's two writes are now rejected in 0.7 s, with about 200 MB at most.

**Test.** "the work does not grow with the rows that are given one related field", in packages/server/test/forged-hints.test.ts.

**Cost.** An honest write of that size gets no help from its hints, which is part of W162. A forged write can still hold the backend's process for 0.7 s, or 1.6 s if its arguments are deeply nested, where those without hints take 0.5 s.

**What lost.** To remember each value by its identity would miss that a mutator had changed it between two rows, and then drop what it had set.
