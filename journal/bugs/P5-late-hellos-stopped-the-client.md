# P5. Two late hellos stopped a TypeScript client for good

**Found by.** The review of b9051ec.

**How it showed.** A proxy held up two dials in a minute. Each, when it arrived, replaced the client's live socket, and the client obeyed the second `replaced`.

**Cause.** The hello travels in the upgrade request, so a dial that was given up can still join.

**Fix.** For a minute after it has given up such a dial, the client forgives every `replaced`, as the Go client does.

**Test.** "a client is not stopped by the hellos of dials that it gave up", in `packages/client/test/late-hello.test.ts`.

**Cost.** Each late hello still costs a disconnection of a second.
