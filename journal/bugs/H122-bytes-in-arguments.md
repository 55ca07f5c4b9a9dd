# H122. Bytes in a mutator's arguments became an object

**How it showed.** A `Uint8Array` in a mutator's arguments or result arrived as `{"0": 0, "1": 255}`, with no error. So a row with a `bytea` could not be passed to a mutator.

**Found by.** A tester of the clients.

**Cause.** Both travel as JSON, and the check for values that JSON would lose let typed arrays pass.

**Fix** (packages/client/src/mutators.ts). Bytes travel as `{"$bytes": "\\x00ff"}`, as a bigint travels as `$bigint`. A field of the app's own with that name is escaped in the same way.

**Test.** packages/server/test/whole-rows.test.ts.

**Cost.** A `Buffer` used to arrive as `{"type": "Buffer", "data": […]}`, and is now a `Uint8Array` too. If a mutator stores it in a JSON column, it is `{"0": 1}`. The backend must be upgraded before the app. Other typed arrays still become objects.
