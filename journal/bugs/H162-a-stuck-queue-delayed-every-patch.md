# H162. A long queue that was stuck delayed every commit by a second

**How it showed.** With 1,200 writes behind a mutator whose backend answered 503, the device saw each commit, and each new query's answer, over 1 s late. It took 7 to 18 ms before.

**Found by.** A tester of the mutators. H15's fix caused it.

**Cause.** Every patch waited for others while the queue was long, whether or not the queue was moving.

**Fix.** Patches gather only while a write has been settled and storage does not know that yet, and for at most 500 ms (`#wake` in `packages/client/src/sync/session.ts`).

**Test.** The second case of `packages/server/test/long-queue.test.ts`.

**Cost.** A queue of over 500 writes is replayed up to twice as often while it drains. Each patch replays a stuck queue, as it did before H15's fix.
