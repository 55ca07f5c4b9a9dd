# R2. Saving a row back changed the JSON of a family that the device had dropped

**Found by.** The review of search and column families.

**How it showed.** An app read a row whose JSON was in a column family, and kept it in a form. The row left its query, and the app saved it back. A JSON `null` became SQL's NULL, and `19.90` became `19.9`.

**Cause.** A write is spelled against the text that the device last had ([Q3](Q3-saving-a-row-changed-its-json.md)), and the device kept that text only when a whole row left. A row of several families leaves piece by piece, and a list may keep
the rest of it for ever. The row that remained had no JSON, and did not count as read.

**Fix.** The device keeps the text of each family with JSON when that family leaves, and a row that takes the place of a read one counts as read.

**Test.** `packages/client/test/families-json.test.ts`.

**Cost.** With R3, the bundle grew past its limit of 41.8 KB, to 41,933 bytes, and its test now allows 42.1 KB. The same MiB bounds what is kept, and the families without JSON no longer take a share of it.
