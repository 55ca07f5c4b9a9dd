# 650. The core, read afresh; and remembering why a user waited

**The test.** The core had just been rebuilt so that a new maintainer could take it over. A reader who had not seen it was given
[the architecture](../docs/architecture.md) and the code at `9eff5ef`, without the journal, and four tasks. The reader was a language model, which read
`registry`, `ivm`, `sched`, `hub` and `engine` nearly whole, and parts of `query`, `group` and `rollover`. It did not read the planner, `ivm/access`, beyond its interface.
The four tasks took about two minutes by the clock, which says nothing about how long a person needs. Where it stumbled should say more.

## The first result

| task | result |
|---|---|
| How does a changed row reach a client? | Explained, but only after reading all of `registry` and most of `hub`. |
| How does a limit refill? | Explained from the architecture and `ivm/list.go`. The script `ivm/testdata/list` confirmed it. |
| Why did a given user wait? | **Failed.** A running node could not say. |
| Add a small operator. | It ran at the first try, and was **wrong in two ways** that no compiler error or comment pointed to. |

**A row's way.** The follower hands a tick to the registry, which looks each change up in the predicate index and notes *hits* on views. A worker repairs
each such view, and publishes a new immutable set of rows. Each subscriber's group then picks the latest whole tick that all its views have reached, and a
worker sends the difference between the sets that the client has and those. The stumbles:

- The calls do not lead from end to end. Twice the row waits in the queue and comes back through `Job.Start`, whose only comment was "implements sched.Job".
- The type `Group` is in package `hub`, and not in package `group`.
- "Imports point only up this list" was untrue of two of its rows.
- The code leans on words that the glossary lacked: whole tick, form, shape, fact, base, hit, polled, evidence, driver and subscription.
- Two types are called `View`, two `subscription` and three `run` or `Run`. "Hold" is a delay for sharing frames, a wait for a view, and a reference. "Fill" is both a backfill and a hydration.

**A refill.** When fewer rows than the limit are left, the window seeks to just after its last row and reads on. The architecture said "a few spare rows",
but a limit under 12 has none. It did not say that the view's route ends at the last row, which is why a refill must extend the route.
A `stage` embeds four types, so it took a search to learn whose method `s.Each` is.

**The operator** was "has at least N such rows", as a variant of `exists`: 14 lines, and a script. It followed all five rules in `ivm/operator.go`, and its
script showed the right issues entering and leaving. But:

1. It sent no evidence, so a client, which runs the query again on its replica, would have shown nothing. The contract did not mention evidence.
2. Once the subquery's table had a read rule, N was silently lost, and the query ran as a plain `exists`. Applying a rule rebuilds a subquery from three of its fields.
   By reading, two such conditions that differ only in N would also have been merged as repeats.

The operator also needed no `apply` method, which is the contract's only method. What it needed, `run.decide`, is in no contract. The exercise was not kept.

## Remembering waits

The hub could report what a user was waiting for *at that instant*, and nothing showed that report. Showing it would not have been enough, for two reasons.
An operator asks afterwards, when the wait is over and the user has perhaps left. And the report knew only of unanswered queries and lagging views, so a user
whose patch sat in the queue, or behind a full socket, seemed not to wait at all.

The hub now keeps its last 1,024 waits of a second or more, and any that ended in a refusal (`hub/waits.go`). This costs a pointer for each user, and a comparison
for each patch and each answered query. No alternative was built or measured. Three choices are worth stating:

- **Whether the node was full is noted as time passes,** and not when the wait ends. By then the queue has often drained, which is why the wait ended.
- **A user is blamed only when far in debt.** The first draft blamed any debt. But an ordinary first load leaves a small debt, so a user who had queued behind
  a crowd of arrivals would have been told that it was their own doing.
- **Overlapping waits of one user count as one.** Otherwise one client with 100 queries would count 100 times, and push the others out of the list.

The cause is an inference from these signs, and not a trace. Time that is lost in the gateway, in the line of arriving clients or by throttling, is not
attributed to a user, and each node knows only its own users. [Troubleshooting](../docs/troubleshooting.md#a-user-had-to-wait) says so.

## What else was mended

- The architecture has the missing words, the three runs of calls that a row goes through, and the real rule for spare rows.
- The operators' contract has a rule for evidence, and says what hydration calls and where state belongs. `query.Cond` lists the places that must know of a new field.
- `levada status`, `levada explain` and the admin page show the indexes that a node has built, with their size and the time to build them.
- The pages on what one user can take, on migrations and on long lists described limiters that no longer exist.

## What is left

- `operator` is a contract in words only. Its three implementations are called by name, and share all of `stage`, so the compiler keeps nothing apart.
- The list on `query.Cond` should be a test: set each field in turn, and require that comparing, encoding and applying a rule all notice it.
- The clashes of names above have comments now, but are not renamed, except for one "fill".
