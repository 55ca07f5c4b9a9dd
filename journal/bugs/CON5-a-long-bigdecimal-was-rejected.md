# CON5. A Kotlin mutator with a long `BigDecimal` was rejected

**Found by.** An independent tester of connectors.

**How it showed.** 3.33333333333333331 failed on the backend as `not a valid numeric`, and 19.90 was saved as 19.9.

**Cause.** Kotlin sent a bare number. The backend reads a long one as `{$number}`, which only JSON columns took.

**Fix.** Kotlin sends a string, as the other clients do for a `numeric`. A column of numbers takes `{$number}` too, for Go, HTTP and the writes that are queued already.

**Tests.** `callsMutators` in `TestPhoneInKotlin`; `packages/server/test/call.test.ts`.

**Cost.** A mutator that took a `BigDecimal` as a number now gets a string.
