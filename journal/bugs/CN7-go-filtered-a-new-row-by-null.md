# CN7. In Go, a pending insert was filtered as if its defaults were NULL

**Found by.** An independent tester of the Go client and the connectors.

**How it showed.** An offline insert without `done` was missing from `done = false`, and was listed under `done is null`.

**Cause.** The replica put NULL in each column that an insert left out.

**Fix.** It sorts and filters the row as the TypeScript client does: by the constant default, or else by the present time, NULL, zero or an empty value. The app still reads `Absent`.

**Tests.** `TestANewRowIsFilteredByItsDefaults`.

**Cost.** Each replay of an insert parses its table's defaults. This was not measured.
