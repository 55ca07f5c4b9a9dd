# TC2. A Go client's long decimals were rounded in a mutator

**Found by.** An independent tester of clients and connectors.

**How it showed.** A row was passed to a mutator, and its `jsonb` lost digits.

**Cause.** Only long integers were read exactly.

**Fix.** A decimal that no double holds becomes `{"$number": "…"}`, as from a TypeScript client. The node repeats such arguments as text, for frameworks that parse the body.

**Tests.** packages/server/test/call.test.ts, `TestARequestRepeatsLongIntegersAsText`.

**Cost.** A mutator gets an object where it got a rounded number.
