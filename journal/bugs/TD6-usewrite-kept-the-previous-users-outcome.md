# TD6. `useWrite` kept the previous user's outcome

**Found by.** An independent tester of the clients.

**How it showed.** A component stayed mounted while its provider got another user's client. It still showed the first user's outcome, with a mutator's value or a rejection's message. All four bindings did so.

**Cause.** The state belonged to the component, and did not say whose write it was.

**Fix.** The state names the write's user, and is `idle` for any other.

**Tests.** packages/testing/next-user.test.ts.

**Cost.** None.
