# C1. A temporary id inside a text reached Postgres

**How it showed.** `note_${id}`, or an id at the start of a line, was saved with the temporary id in it, by both clients.

**Cause.** Ids were found in the write's JSON by a pattern with word boundaries. There is none after a letter or `_`, and an escape such as `\n` ends
in a letter.

**Fix.** Both clients scan the JSON for escapes, quotes and runs of digits. In a string, any run of exactly 16 digits may be an id. Outside one, the
decimals of a number are not. The TypeScript client also counts the longest real ids when it checks a write's size.

**Test.** packages/client/test/temporary.test.ts, and `TestAnIDIsFoundBesideLettersAndEscapesButNotInDecimals`.

**Cost.** None that we know of.

**What lost, and what remains.** An id that touches another digit is not found. Searching inside longer runs would reject writes with long numbers or
hexadecimal data by chance.
