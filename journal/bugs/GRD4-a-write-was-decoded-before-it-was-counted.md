# GRD4. Malformed writes by HTTP took a node over 2 GiB

**Found by.** An independent tester of guards.

**How it showed.** Eight requests at a time each had 690,000 empty operations. Each was refused, after half a second and 300 MiB.

**Cause.** The body was decoded into operations, and again into maps for its hash, before the gateway counted anything.

**Fix.** The gateway's own count comes first, large bodies are decoded one at a time, and a write waits as text. The hash is made from tokens, and is the same as before. The node now grows by 56 MiB ([3180](../3180-what-a-request-may-take.md)).

**Tests.** `TestWhatABodyAllocatesIsInProportionToItsLength`, `TestTheMeaningOfABodyIsTheHashOfItsDecodedTree`.

**Cost.** A body may be nested 9,990 deep. A deeper one got 503 or 504, and now gets 400.
