# What a request may take

The HTTP API is a client of the node's own gateway ([2801](2801-plain-requests-and-their-keys.md)), so we had taken a socket's bounds for granted.
But it reads a body before the gateway sees it, and makes an answer after the gateway is done. In both places one user could take gigabytes.

| one user's input | the node's memory before | now |
|---|---|---|
| 2,000 comments by an author with 900 KB ([GRD6](bugs/GRD6-an-answer-was-sent-only-between-root-rows.md)) | over 4,000 MiB | 83 |
| 5,000 tasks, each with 1,000 members, eight times ([LIM5](bugs/LIM5-a-related-list-was-made-for-each-parent.md)) | over 4,000 | 74 |
| eight writes of 690,000 empty operations ([GRD4](bugs/GRD4-a-write-was-decoded-before-it-was-counted.md)) | over 2,000 more | 56 more |
| 255 unfinished bodies ([GRD2](bugs/GRD2-unfinished-bodies-were-not-charged.md)) | 642 more | 112 more |

## Bodies

Bodies are read by the gateway's rule for messages, and decoded one large body at a time. They have a budget and turns of their own.
With the sockets' own, a write would compete with itself: its message passes the gateway next, and a refusal there can only be reported as "may yet be saved".

One lock for all large bodies was our first mistake: an independent tester kept seven costly ones in its queue, and another user's 10 KB waited for 4 s. A body now waits only for those of about its length,
each user has one in the queue, and the time of a turn is charged to its user.

The hash of a write's meaning had decoded the body into maps. Any hash of the tokens would have been cheaper, but Postgres keeps these hashes for a day, and a
repeat that met an upgraded node would have been refused. So the new code makes the same bytes. Sorting each object's text in place costs the depth times the
length, which is 10 GB for a megabyte that is nested 10,000 deep. It links pieces instead.

The worst bodies that we could make allocate 35 times their length for the hash, and 86 times for a list of columns that are all numbers. That is garbage, of one body at a time.

## Answers

Parents with the same join values share a list. Three things undid that, each found by reading what else touches an answer:

- Comparing two answers, and looking for doubts, walked the tree. They now remember the lists that they have entered.
- A live answer keeps the lists of unchanged parents, so each parent that came later got its own copy. Keeping the shared lists from one answer to the next would
  need each reason for a doubt to expire with them. Instead an answer is made afresh once twice its cost has been made since.
- Beyond a junction, and in an `exists`, there is a product that no sharing ends. So the replica reports its steps and rows to a toll, which charges the request, and stops it when its caller leaves.

The same tester found two more. Lists were shared by the spelling of the join's values, so 3,000 spellings of one `citext` made 3,000 lists. And a node's only request was refused nothing, since its query's budget
was meant to bound it. Lists are now shared by equality, and an answer has a bound of its own.

Sharing every list made an answer of 20 rows a fifth slower. A relation to one row by its key, and one that joins by the parent's key, now skip the map, and allocate what they did.

## Tunnels without a token

A bound for each connection stops nobody, since a stranger dials again, and would hurt a proxy that sends many clients' requests over one. A fixed bound for each address
lets a few addresses fill the room. An address now gets an eighth of what the others leave, and beyond that takes the place of one that has more. Without the second rule, sixty addresses filled the room.

## HTTP/2 was left out

A browser that follows six queries has no connection left for a seventh request, and HTTP/2 would end that. But the bounds above count connections for those who have no token, and one
connection would then carry hundreds of requests. That needs bounds of its own first.

## What it cost

Medians in ms, of two runs of each build in turn, on three cores of a busy machine:

| request | before | after |
|---|---|---|
| 20 rows with a relation | 1.9, 1.3 | 1.4, 1.6 |
| 20,000 rows with a relation | 121, 116 | 104, 129 |
| 2,000 rows in the order of a relation | 21, 21 | 20, 21 |
| a write of one row | 6.9, 11.8 | 6.2, 6.3 |
| of 1,000 rows | 89, 92 | 86, 80 |
| of 1.5 MB | 326, 344 | 341, 339 |
