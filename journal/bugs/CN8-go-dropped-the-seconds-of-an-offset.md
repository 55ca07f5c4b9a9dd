# CN8. The Go client saved another instant for a time whose offset has seconds

**Found by.** An independent tester of the Go client and the connectors.

**How it showed.** Noon of 1905-06-21 in Paris was stored 21 seconds late.

**Cause.** RFC 3339 has no seconds in an offset, and `json.Marshal` drops them.

**Fix.** Such a time is sent in UTC, at any depth of a value, a param or a mutator's arguments. A negative `Duration` is spelled with one sign.

**Tests.** `TestATimeKeepsItsInstantThoughItsOffsetHasSeconds` and `TestANegativeDurationHasOneSign`.

**Cost.** Each value is searched once for such times. A type with a `MarshalJSON` of its own is left to that.
