# C30. The Go client could send one user's writes as another

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** It was found by reading. Writes that were stored before any node had issued a client id were sent under whichever user's token the
next process gave.

**Cause.** Only the node knew whose a client was, by its id.

**Fix.** The state names the user of its tokens. While writes are pending, another user's token, or a signed-out one, stops the client with `wrong_user`.

**Test.** `TestWritesThatNoNodeHasSeenAreNotSentAsAnotherUser`.

**Cost.** The saved state has a further field.

**What lost, and what remains.** Writes that were made before the client ever had a token belong to the first user who comes.

`TestWritesFromBeforeAnyTokenAreNotSentAsAnotherUser` shows that, as a known bug.
