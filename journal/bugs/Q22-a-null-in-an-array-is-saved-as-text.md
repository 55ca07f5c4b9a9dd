# Q22. A NULL in an array was saved as the text "NULL"

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** On a database with `array_nulls = off`, a client wrote `[null]` to a text array, and Postgres stored the word.

**Cause.** Arrays are sent as text, such as `{NULL}`, and that setting changes how Postgres reads it.

**Fix.** Levada's sessions, and a mutator's transaction, turn the setting on.

**Test.** `TestANullInAnArrayIsSavedAsOneWhateverTheDatabaseSets`.

**Cost.** The app's triggers and a mutator's own SQL have the setting on too, during a client's write.
