# H309. One user's JSON value broke server rendering for all who read it

**How it showed.** A user wrote 1,500 nested lists into a `jsonb` column. `prefetch` then threw for every reader and left its socket open, until the node refused the reader's own devices. A field `__proto__` made `devalue` throw.

**Found by.** A tester of the clients.

**Cause.** Building the snapshot recursed without a bound, as serializers do, and the client was closed only on the way to a normal return.

**Fix** (packages/server/src/prefetch.ts). The client is released in any case. A query whose answer has more than 100 levels, or such a field, is left out with a warning.

**Test.** packages/server/test/prefetch.test.ts.

**Cost.** The browser loads such a query itself, also in an app whose serializer could have carried it.
