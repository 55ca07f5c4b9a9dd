# RVB4. After a change of type, an older app's cursors and params were refused

**Found by.** An independent tester of apps through migrations.

**How it showed.** `due` went from `date` to `timestamptz`. The first page came, but the second, and a filter by a day that had just been read, were `bad_query`.

**Cause.** Rows and writes were converted between the app's type and the replica's, and nothing else was.

**Fix.** A page's cursor now comes from its row's rank, in the replica's types. A query's `Knows` has its params' types. The core converts those, and opens the query anew when a migration changes what is to be sent.

**Tests.** `TestAParamFindsTheRowInWhichItsValueIsRead`, `TestAQueryIsOpenedAnewWhenItsParamsTypeChanges`.

**Cost.** A device with no schema yet sends such a query twice. A time is not respelled for a column that has become text, so it may match no row.
