# NAT7. After a rename, an older Go program read an empty title, and saved it

**Found by.** An independent tester of the native clients.

**How it showed.** `json.Unmarshal` found no `title` in a row that now had `headline`, and the write by the old name erased it.

**Cause.** `Row.MarshalJSON` had only present names. A renamed table with column families also lost its former names, in `Table.Whole`.

**Fix.** With `Spec.Knows`, `MarshalJSON`, `Columns` and `Table` have the program's names. Without it, the JSON has all the names, and an object on which decoding fails for a column that is being backfilled. See [3160](../3160-an-app-says-what-it-knows.md).

**Tests.** `TestNoMigrationChangesWhatAGoProgramSavesBack`, `TestTheJSONOfAProgramOfUnknownAgeCanBeEditedAndWrittenBack`, `TestARenamedTableWithFamiliesKeepsItsFormerName`.

**Cost.** Without `Knows`, a struct still gets a zero for a column that is dropped, hidden by a rule, or left to Postgres.
