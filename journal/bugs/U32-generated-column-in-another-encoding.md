# U32. A generated column with a name outside ASCII was never synced in another encoding

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** In a WIN1252 database the column stayed `migrating`, and its trigger was made again and again.

**Cause.** The trigger's arguments, which are in the database's encoding, were compared with names in UTF-8.

**Fix.** The shape has them in UTF-8.

**Test.** `TestAGeneratedColumnMayHaveAnyNameInAnyEncoding`.

**Cost.** None.
