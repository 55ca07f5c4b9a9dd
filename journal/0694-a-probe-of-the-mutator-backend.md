# 694. A probe tells a mutator that always fails from a backend that is down

**The problem.** A backend may answer 500 because one write is bad, or because it has lost its database. The first write should be given up, and the second must wait.
[552](0552-silent-connections-and-hopeless-writes.md) told them apart by whether other writes went through, so on an idle node a bad write blocked its client for ever.

| option | verdict |
|---|---|
| Give up after a fixed time | A long outage would lose writes. Not built. |
| Ask with `OPTIONS`, as for timeouts | A web server answers that without its database. Not built. |
| Send the client's next write first | That breaks the order of writes. Not built. |
| A health route in the backend | Every backend would need new code, and the route need not use the mutators' secret, pool or grants. Not built. |
| **Post a write that cannot be claimed** | **Chosen.** |

The probe is a request with write id 0. The contract already tells a backend to call `levada.claim`, and to answer `done` if that returns false. So `done` shows that the secret, the
connection to Postgres and the grants are all good, and nothing is changed. A failure counts only if the probes before and after it both passed.

A probe runs no mutator, so a deployment that breaks them all after the claim passes it. We cannot tell that from one bad write. With probes as the only evidence, the node therefore waits
10 minutes in place of 30 s. That number is a judgement of how long a rollback takes, and was not measured. [The limits](../spec/writes.md#rare-limits) say what is still misjudged.

**A bug that this found.** The old rule asked whether any other write had been answered since this one was first tried. One answer just before an outage thus made every later 500 count, and
the write was rejected 30 s into the outage. Each failure now needs evidence of its own.

## The connection that fills a table

[693](0693-a-tailer-that-asks-about-its-connections.md) left one of the tailer's connections unwatched, only because it was opened later than the others. It is now opened and watched with them.
As for all of them, the time counts from when the tailer waits for an answer.
