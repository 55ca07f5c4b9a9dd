# TD8. Bytes in a JSON value were saved as an object of indexes

**Found by.** An independent tester of the clients.

**How it showed.** A Go struct with a `[]byte`, which a mutator stored in a JSON column, was saved as `{"0":104,…}`.

**Cause.** The backend gets a `Uint8Array`, and JSON has no form for one.

**Fix.** Such a value throws, as a `Map` does.

**Tests.** packages/client/test/not-json.test.ts.

**Cost.** The mutator has to encode the bytes itself.

**In Go.** A row operation stored a `[]byte`'s hex spelling in a text or JSON column. It now says that the value was made for a `bytea`, so any other column rejects it (`TestAGoProgramsTextIsNotMisreadInAColumnThatHasBecomeJSON`).
A `time.Duration` in a mutator's arguments is still a number of nanoseconds, as `json.Marshal` has it, and a `time` column rejects that.
