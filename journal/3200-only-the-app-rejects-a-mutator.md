# 3200. Only the app rejects a mutator

## The problem

A node rejects a mutator for three reasons that are not the app's verdict: the backend forgot to claim it, it is too large, or it is too slow. A tester had good writes rejected for each (MUT1, MUT7, MUT18).
In each case the node drew its conclusion from something that the write had not caused: other results in the ledger, other users' shapes, and the network.

## A full ledger

A client's row in the ledger takes 64 KiB of results that it has not acknowledged. The next write used to end the socket. The measure is 3,000 queued mutators with results of 1,000 characters, on three cores.

| step | result |
|---|---|
| Before | 1,369 in 40 s, over 15 sockets |
| The write waits, and a client that has sent all its writes acknowledges in a `got` | 2,268 in 40 s, on one socket |
| Also: the client stores a patch at once if the ledger is half full; a batch waits before it is tried; the quota leaves out results that the write drops | 3,000 in 4.4 s |

We had guessed that the first step would do. But a long queue gathers patches for 500 ms before it stores and acknowledges them, and a batch that met the full ledger sent its client's next writes singly, each of which was charged for the whole row.
The three later changes were not timed apart. With results of 100 KB, 55 writes are now settled a second, where it was one.

`got` was chosen over a new message because a node of f8299e67 ignores the field, and would close the socket for a new type. A client of that release sends none, so the node still closes its socket after 2 s.

## A large request

| option | why, or why not |
|---|---|
| Bound the shapes that a request carries | A user with long claims would pay a run for each shape at every write, also at a backend without a limit. |
| Send each distinct argument once | A read's plan has the claims inside its SQL, and a backend of f8299e67 would take the reference for a value. |
| **After a 413, only the write's own shapes, deflated** | It costs nothing until a backend refuses. 20 shapes with 3 KB of claims then fit in 100 KB. An older backend finds no shapes in such a request, and is sent them plainly. |

## A slow request

A driver cannot tell a slow statement from a silent link, but Postgres can. Whoever may see the session asks it: the node if its role allows, and otherwise the backend. A session is at work if it is active and not waiting for its client, or has changed state in the last 100 ms.

## The test of the kind

packages/server/test/verdicts.test.ts sends random queues from three users to a backend that takes 100 KB, with random shapes, long claims, results of up to 70 KB, and refusals. Each write must get its mutator's verdict, in order.
