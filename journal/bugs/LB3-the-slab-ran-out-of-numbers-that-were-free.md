# LB3. The slab could run out of numbers that were free

**Found by.** An independent review of the design, by reading.

**How it showed.** It has not shown on a node. One that had held 13 GiB of short rows, and then many rows of over 64 KiB, would have panicked in `Alloc` while `Full` was false.

**Cause.** A number stayed with the size of block that it was first given to. `Full` counted only the numbers in use.

**Fix** (internal/sys/slab/space.go). Memory that gives its pages back gives its number back too, to one pool.

**Test.** `TestTheNumbersOfFreedBlocksServeBlocksOfAnySize`.

**Cost.** A map in place of an array for the holes of huge pages. Not measured.

**What it left.** Only a hydration asks `Full`. Views that then grow by a further 2 GiB in repairs still meet the panic.
