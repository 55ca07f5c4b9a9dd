# Queries take turns at their user's budget

It replaces the rule in [LB1](bugs/LB1-a-hidden-row-decides-which-query-is-refused.md).

## The problem

A user's queries share one budget for their rows. If two do not both fit, one is refused. Promise 70 says that rows which the user may not read change no such refusal.

A hidden row can make a query slower to compute. The node kept whichever query was ready first, so a hidden row could choose the loser.
That was mended for queries that a client opens in one message, by making a large one wait for the others. It stayed open for two messages, and for two clients of one user.

## Options

| option | verdict |
|---|---|
| Answer a user's queries strictly in the order of opening. | One slow query would hold up every later one, on all of that user's devices. |
| Refuse the largest, once all are ready. | A query that is opened later changes the loser, but only if it comes before the decision. So time still decides. |
| **Decide in the order of opening, and answer out of turn what fits for now.** | Chosen. |

## The rule

Each open query has a turn: by the message that opened it, and within a message the smallest first. At its turn a query is kept if it fits beside the earlier ones that were kept.
That depends only on sizes and order, neither of which a hidden row changes.

- A query that fits just now is answered at once. If an earlier one then turns out to need the room, the later one is refused after all. Clients already handle the refusal of a complete query.
- A query that does not fit just now waits until all earlier ones are ready. A slow query could push out a middle one, and so make room for it.
- A client with over twice as much as the asking one still loses its largest query first. That is now judged by the earlier queries alone.

A user who is within the budget never meets any of this.

## What went wrong on the way

A user who opened 200 large queries held 10 MiB where the test allows 4. The scheduler's heap took tasks with equal due times in no order, so the first queries were computed last, and all others waited in memory for their turn.
A client's new queries are now due a nanosecond apart, which gave 1.4 MiB. With 20 clients that open in turn it was still 5.9 MiB, since each client's queries get their places together.
So once a user's views take three times its budget, a waiting query is refused as `overloaded`, which its client tries again.

## What is left

Time still decides a race between a query and a close, or a commit, that would make room for it. That is the user's own timing, which the promise leaves out.
