# CORE3. A node without clients outgrew a small container

**Found by.** An independent tester of the core.

**How it showed.** In 512 MiB, a first copy of 400 MB on four cores was killed at every start. A node that caught up with a large backlog was killed several times.

**Cause.** The buffers for sorting, the memtables and the tailer's queues had fixed sizes, and the collector did not know the limit.

**Fix.** Below 2 GiB those buffers shrink in proportion, and the sorters together take at most a tenth of the memory. Go's own limit is three quarters of it. The first copy then peaked at 291 MiB, and catching up at 220 to 324 MiB.

**Tests.** `TestAFirstCopyFitsInASmallContainer` and `TestBuffersShrinkWithMemoryOnlyBelowTwoGibibytes`.

**Cost.** A small container makes more and smaller files, and its tailer stops reading sooner when the stream takes nothing.

**What failed.** Before the tailer's decoded queue and the collector were included, one run beside other work still reached 520 MiB. The budget for views is unchanged, and is at least 256 MiB.
