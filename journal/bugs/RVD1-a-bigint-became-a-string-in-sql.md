# RVD1. After `int` became `bigint`, a mutator's SQL saved 105 + 5 as 1055

**Found by.** An independent tester of the fixes to writes.

**How it showed.** The driver gives a `bigint` as a string. Likewise Prisma cut the time off a `date` that had become a `timestamptz`.

**Cause.** The fix of [CON1](CON1-an-orm-saved-a-retyped-column-wrongly.md) compared the app's SQL by the families of types within which `tx` keeps a value whole. The driver and ORMs do not.

**Fix.** The app's SQL goes by narrower families.

**Tests.** packages/server/test/orm-migrations.test.ts.

**Cost.** After a key is widened to `bigint`, mutators that name it in SQL wait for the backend's release.
