# W19. A rejection could not be stored in a LATIN1 database

**Found by.** The review of b9051ec.

**How it showed.** A refusal with a typographic apostrophe was never recorded, so its client could not write any more.

**Cause.** Postgres could not convert the message, and the node took every error of that statement for an outage.

**Fix.** After such an error the node records the message in ASCII. `@levada/server` escapes a mutator's result to ASCII if the database is not UTF-8, which loses nothing.

**Test.** `TestARejectionIsStoredAlthoughTheDatabaseLacksItsCharacters` and `TestARejectionIsStoredWhateverTheEncoding`.

**Cost.** One more round trip for such a rejection, whose other characters outside ASCII become question marks too.
