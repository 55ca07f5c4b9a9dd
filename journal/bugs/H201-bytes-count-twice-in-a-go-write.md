# H201. Bytes in a Go mutator's arguments count twice against the size of a write (a cost, kept)

**How it showed.** `Mutate` with a `[]byte` of 600,000 bytes returned `too_large`. The last release took up to about 786 kB, and this one takes about 524 kB. The error comes at once, so nothing is lost.

**Found by.** A tester of the clients' fixes.

**Cause.** Since the fix of [G170](G170-bytes-in-go-arguments.md), bytes travel as hex, as they do from TypeScript. That takes twice their size, where base64 took four thirds, and a write may have 1 MiB.

**What was done.** No code changed, and there is no test. The changelog now states the cost, and that an app can pass a base64 string to keep the old size.

**What lost.** To go back to base64 for a `[]byte`, which a backend saved in a `bytea` as text, with no error.
