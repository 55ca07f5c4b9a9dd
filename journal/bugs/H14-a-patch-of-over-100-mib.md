# H14. With `ws`, a client never loaded a patch of over 100 MiB

**How it showed.** In Node, a client with two preloads of 55 MB, which is within every budget, downloaded its first patch again and again, and sent no write.

**Found by.** A tester of the clients.

**Cause.** A patch is one WebSocket message, and `ws` by default closes the socket for one of over 100 MiB.

**Fix.** The client gives `ws` a `maxPayload` of 1 GiB, which is the Go client's limit. It knows `ws` by its method `terminate`, since React Native warns of an option that it does not know.

**Test.** The last of `packages/client/test/wire.test.ts` receives a message of 101 MiB.

**Cost.** None.
