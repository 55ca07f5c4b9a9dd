# TS1. A list stopped at a long value of the greatest byte

**Found by.** An independent tester of pages.

**How it showed.** In TypeScript, a list by a `bytea` of 6 KB of 0xff never loaded its next page, and said nothing.

**Cause.** A long value's cursor was its prefix with a run of 0xff added, which can be below the value.

**Fix.** The cursor has 0xff in place of the prefix's last lesser byte. Without one it is NULL, which sorts last. Go's cursors do the same.

**Tests.** `pages.test.ts`.

**Cost.** With `nulls first`, a page of only such values still has no cursor.
