# TE2. The Go client matched a temporary id to a row with another parent

**Found by.** An independent tester of the clients and connectors.

**How it showed.** A mutator booked the first free slot. The device showed Monday and the backend booked Friday, and a queued confirmation was saved on Friday's booking.

**Cause.** After a read, a row's text, enums and parents must agree. The Go client took only its text, and had no way to know a foreign key.

**Fix.** The schema that a node sends marks each column of a foreign key with `refers`. The Go client takes those and the enums too.

**Not chosen.** The existing mark `keyed` also covers unique indexes, and a next free number must be allowed to differ.

**Tests.** Both clients answer testdata/guesses.json, on a real node.

**Cost.** Adding a foreign key sends clients the schema again, though no rows. A relation that only a TypeScript app declares, with no foreign key, is unknown to Go.
