# 563. A refusal for load is no answer

**The problem.** A list that a busy node had refused stayed refused, with no retry and nothing in the console. The app drew an empty list. The scheduler gives every waiting query a deadline, and then refuses it as
`overloaded`, so something had to try again.

| who tries again | verdict |
|---|---|
| The node keeps the query, and never refuses it | Not built. Its queue would have no bound, and nobody would learn of the wait. |
| The app, on seeing `refused` | Not built. Every app would have to get back-off right, and most would draw an error for what is only a delay. |
| The client, while the query stays `partial` with a reason | **Chosen** (67ec4f4). |

`partial` already means "these are the rows on the device, and more may come", so an app that knows nothing of this shows its usual loading state, and keeps the rows that it had. The query is opened again
under a new id, because a node's late word on the old id must not be taken for the new one's. The delay is random, and doubles from 0.25 s to 10 s. It does not start anew when the query completes, or a node that
admitted and evicted it in turn would get a tight loop. Those two delays were chosen, not tuned.

Against a node with one core, ten clients opened 100 queries that each read 100,000 rows, on a busy shared machine. Every answer was right in the end:

| the node's deadline | queries refused at least once | until all were complete, in two runs |
|---|---|---|
| 60 s | 0 | 2.2 and 2.3 s |
| 1 s | 50 and 60 | 2.9 and 3.0 s |
| 0.2 s | 100 | 8.0 and 15.7 s |

So retrying converges, but a deadline near a query's own cost is dear, since a refusal throws away the work done so far.

The load runner's clients do not try again, so a refusal for load still counts as a miss in every run.

## The console and the inspector

Every refusal, failed write and stop goes to the console once, when it begins, with a remedy. A lost connection does not, since the client mends that by itself. Messages name tables and mutators but
never the user's values, because apps forward their consoles to error trackers.

The remedies cost 0.7 KB gzipped, so a production build now leaves them out (bd0eba8). The inspector is a separate entry of 1.8 KB that an app mounts behind a test of `NODE_ENV`. It is plain DOM in a
shadow root, so one panel serves four frameworks. It shows what a query costs on the device. For its cost on the node it gives the `levada explain` command, which a test runs. Sending that cost to clients
would tell them how many hidden rows a query passed over.
