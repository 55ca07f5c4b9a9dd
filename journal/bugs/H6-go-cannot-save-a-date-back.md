# H6. The Go client could not save back a date that it had read

**How it showed.** An update with what `Row.Get` gave for a `date` or a `date[]` was rejected as `bad_write`. A timestamp before the year 0 or after 9999 failed in `json.Marshal`.

**Found by.** A tester of the clients.

**Cause.** A date is read as a `time.Time`, which is written in RFC 3339, and a date's literal took no time.

**Fix.** A date's literal may end in `T00:00:00Z`, on the node and in both clients. Any other time is still refused, since its day depends on the zone. The Go client spells a far year with a sign, as the protocol does.
The client cannot choose the spelling by the column's type, because it may write before it has a schema.

**Test.** `TestARowWithDatesAndFarTimesCanBeSavedBack`. A test of `internal/row` had used exactly that literal as a date with a time, and now uses two others.

**Cost.** A node of an earlier build still rejects such a write.
