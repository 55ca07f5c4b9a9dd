# C1. A temporary id inside a text reached Postgres

**Found by.** The review of b9051ec.

**How it showed.** `note_${id}`, or an id at the start of a line, was saved with the temporary id in it, by both clients.

**Cause.** Ids were found in the write's JSON by a pattern with word boundaries. There is none after a letter or `_`, and an escape such as `\n` ends
in a letter.

**Fix.** Both clients scan the JSON for escapes, quotes and runs of digits. In a string an id may touch anything, also other digits, as in `%20${id}`.
Outside one, the decimals of a number are no id. The TypeScript client also counts the longest real ids when it checks a write's size.

**Test.** packages/client/test/temporary.test.ts, and `TestAnIDIsFoundBesideLettersAndEscapesButNotInDecimals`.

**Cost.** None that we know of.

**Found later.** Two cases among digits were still saved: a pending id that another page's row operation had made, and an id in the write that
makes it. A page now notes the ids of the stored writes that it reads, and the node looks at every 16 digits of a run. The Go client did not count the longest
real ids in a write's size, so a node could close its socket for good; see `TestAWriteThatTheLongestRealIDsWouldMakeTooLargeIsRefused`.

**What lost.** Inside a longer run of digits, the TypeScript client counts only ids that the page has seen, or that have a real id. Going by blocks
there would reject writes with long numbers by chance.
