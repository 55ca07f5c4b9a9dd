# C13. One odd value ended a client's sync

**Found by.** The review of b9051ec.

**How it showed.** A mutator's result with `{"$bigint": "red"}`, or a JSON text with millions of escapes, stopped a client for good while it said
`online`.

**Cause.** Any exception rejected the group's loop, which was then never started again.

**Fix.** The loop reports an exception as uncaught, and goes on. A view that throws makes its own query `refused`, and is made anew at the next
change. The known causes are gone: a field named `$bigint` is escaped, JSON is scanned without a pattern for whole strings, and a run of `_` in a
`like` pattern is counted.

**Test.** packages/client/test/odd.test.ts.

**Cost.** In a mutator's arguments and result, a field of the app's own that is named `$bigint` travels as `$$bigint`.
