# H3. A temporary id was saved in a float column by the write that made it

**How it showed.** One write inserted a card and then set its `position`, a `float8`, to the card's id. Postgres got the temporary number, and the write was reported saved. In a text or a `numeric` it is rejected as `bad_write`.

**Found by.** A tester of the clients.

**Cause.** The node looked for the id's digits in the value as it is spelled for Postgres, which for a float is `5.701935328392e+15`.

**Fix.** It also looks in the value as the client sent it. That covers `float4`, which loses digits, and arrays of floats.

**Test.** `TestATemporaryIDIsFoundInAFloat`, in which the number is saved without the fix.

**Cost.** A write that has made ids reads its later values twice.
