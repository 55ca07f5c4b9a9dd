# H105: Write.Value could not decode a bigint

In Go, `Write.Value` failed for a saved mutator of `@levada/server` that returned a bigint, such as the id of a `bigserial` row.

**Found by.** A tester of the clients.

**Cause.** The backend writes a bigint as `{"$bigint": "1"}`, and the Go client gave that to `json.Unmarshal` as it was.

**Fix.** `Write.Value` first turns these into integers, and undoes the escaping of an app's own field of that name. If the value has a bigint, numbers that go into an `any` are `json.Number`, so that no digit is lost.
`Outcome.Value` is still the backend's own text. [G170](G170-bytes-in-go-arguments.md) did the same for arguments and for bytes.

**Test.** `TestAMutatorsValueMayHoldBigints`.
