# MUT14. An update that gave a JSON null for a protected NULL was reported saved

**Found by.** An independent tester of mutators.

**How it showed.** A write gave JSON's `null` where a protected `jsonb[]` column had SQL's NULL. It was reported saved, though that column did not change.

**Cause.** Such arrays were compared through `to_jsonb`, which gives JSON's `null` for both.

**Fix.** The comparison also looks for an element that is SQL's NULL in the row and a value in the write.

**What failed.** An exact comparison in both directions would reject a row that is written back as HTTP gave it, since a stored JSON `null` reads as a plain one.

**Tests.** `TestAJSONNullForAProtectedNULLIsForbidden`.

**Cost.** One more subquery for an array of JSON whose text differs.
