# A write by HTTP is its key

A request borrowed one of its user's clients, and dropped it if the request ended first ([2801](2801-plain-requests-and-their-keys.md)). That was safe, since the key makes a repeat harmless.
But two things are kept by client: a row in the ledger, of which a user has 1,024, and the count of a write's failures.
So a script's repeats [evicted its user's devices](bugs/HIS1-requests-pushed-devices-out-of-the-ledger.md), and a bad write [was never given up](bugs/HIS4-a-write-by-http-was-never-given-up.md).

## The write runs on

| option | |
|---|---|
| Keep the failures in Postgres, under the key | Each failure would cost a transaction, just when Postgres is in trouble. |
| Give the client back with its write pending | The next request would wait behind another's write. |
| **Run the write apart from its request** | It reaches its outcome on the node that has it, and the key has that outcome for every node. |

A repeat on the same node waits for that write, and then sends its own, which only finds the outcome. To hand it the first one's answer would save a round trip, but nobody would
have judged its token: a user whose session has ended must not get an outcome. A repeat on another node runs beside it, and the first to finish settles the key.

A user has 32 places for writes. If abandoned writes kept theirs, one mutator that hangs would shut out the user's other writes: at one call a second, it takes them all in half a minute.
So a write that nobody waits for gives up its place to one that somebody does, and in any case after a minute. Its count of failures stays on the node, under its key.

## Requests have their own rows

Writes that are cut off still use up clients, so the ledger must tell those from devices. Another owner for them would also have changed the owner of the keys, and a repeat that met
an upgraded node would have run again. A further column would have to travel in every ticket. Instead their ids end in `.http`, which the gateway accepts only from the HTTP API.

## What stays open

If a restore keeps a write and loses its key, a repeat runs again. A row that is always in the table of keys would show that they are lost, but not which they were. The only safe answer
is then to refuse every write by HTTP for the day that a key lasts, or to ask the operator, which belongs to `levada resume`.

## A client whose row goes

Its socket is closed with `unavailable`, and not with `client_expired`: the next hello asks Postgres, which knows whether the id has expired or the ledger is being restored.
A row that is made and deleted within one tick leaves no change, so its client is not told. That now takes 1,024 new devices of one user within that tick.
