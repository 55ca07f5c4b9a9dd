# G170. The Go client and the backend disagreed on bytes

**How it showed.** A `[]byte` that was passed to `Mutate` was saved in a `bytea` as the text of its base64, with no error. `Write.Value` could not decode the bytes that a mutator returned.
An app's own field named `$bytes` gained a `$` on its way to Go, and one named `$bytes` or `$bigint` was taken for a tag on its way from Go.

**Found by.** A tester of the fixes of H105 and H122.

**Cause.** `Mutate` used `json.Marshal`, whose base64 Postgres takes for the escape format of `bytea`. `Write.Value` knew only the tag for bigints, since the tag for bytes was added at the same time.

**Fix.** The Go client now spells arguments and reads results as the TypeScript client does. It finds byte slices at any depth through the JSON library's mode that behaves as `encoding/json`, which lets a caller replace values by type.
The app's own fields are escaped, so a tag can no longer be written by hand; a `big.Int` is the way to send a small integer as a bigint. A Go guess gets its arguments without tags, so `json.Unmarshal` reads them as before.

**What lost.** An exported `Bytes` type. A plain `[]byte` would still have been damaged, or refused.

**Tests.** `TestBytesAndOwnFieldsTravelAsTheBackendSpellsThem`. `TestOtherArgumentsAreEncodedAsByJSONMarshal` compares the rest with `encoding/json`.

**Cost.** A backend that expected base64 from Go must change. Bytes take twice their size in the write, where base64 took four thirds. A type with its own `MarshalJSON` is still sent as it spells itself.
