# 1590. A visit is no join

## The problem

A user may join a node 256 times in two minutes, and each signed-in `prefetch` was a join ([TE7](bugs/TE7-prefetches-use-up-a-users-joins.md)). Of 30 lists of 20 pages, the 14th lacked rows.

The limit has two reasons: a join reads and writes a record in Postgres, and each new socket has 1 ms of reading for free. A prefetch never resumes, so its record is of no use.

## The options

| option | why it lost |
|---|---|
| Raise the limit | The bug only moves, and an attacker gets more of Postgres. |
| Requests with the same token share a client | An app that signs a token for each request gains nothing. Calls in turn gain nothing either, unless the socket outlives its call, which the manual rules out. |
| A second limit of the same kind | It spares the user's tabs, but the pages still lack their rows. |

We built none of those.

## The design

A hello that says `once`, has a user, and brings nothing to resume is a *visit*. The node keeps no record of it, which ends the first reason.
For the second, a user has as many free visits as joins, in a bucket of their own. Each further visit pays its socket's millisecond to the pool for reading, which users share in turns. So it waits, and is never refused for its rate.

A signed-out client stays under the limit on joins, since an address is cheaper to get than an account.

## The cost

One user who has the pool alone can now open 100 sockets a second, where it was two. Their queries are still charged by the scheduler, and their number at one time is still limited.
