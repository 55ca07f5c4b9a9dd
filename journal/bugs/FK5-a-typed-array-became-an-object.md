# FK5. A typed array in a JSON value was saved as an object of indexes

**Found by.** An independent tester of the fixes to mutators.

**How it showed.** `new Float32Array([7, 8])` was stored as `{"0": 7, "1": 8}`.

**Cause.** The fix of [TD8](TD8-bytes-in-json-became-an-object.md) looked only for a `Uint8Array`.

**Fix.** Any other typed array without a `toJSON` throws too, also in a mutator's arguments or result.

**Tests.** packages/client/test/not-json.test.ts.

**Cost.** The app has to make a list of it.
