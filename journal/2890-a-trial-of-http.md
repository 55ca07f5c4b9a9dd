# A trial of the HTTP API and of the fallback

Somebody who wrote neither used both from the manual, on three equal nodes with Postgres 17, and on the demo's cluster. The tools were curl, Python, and Chromium behind nginx. Answers were compared with SQL.

## What was wrong

| found | cause | now |
|---|---|---|
| Pages in the order of a relation repeated for ever, if the relation did not select that column. | `next` was read from the shown columns, so it had NULL. | It is read from the replica's row. The TypeScript client refuses such a cursor, and now also if the column may be hidden. |
| Pages skipped rows, if the order had two columns of one relation and one was hidden. | The order then has NULL for both, but the cursor had the other's value. The TypeScript client had the same fault. | Both cursors follow the order, and the manual says what that does. |
| A paged list of groups never had a `next`. | Only the root was asked whether it is paged. | Its `top` is asked. |
| `_limit=1` made a count of 80 rows answer 1. | The limit went to the rows that are counted. | It is refused, unless the aggregate declares a limit. |
| After a restore, a signed-out caller with a `Last-Event-ID` got 503 for ever. | The API waited for a position in its own way, with a barrier, which only a user can make. | It waits with the code of a hello. That also notices a position from a later timeline, which its own way did not; we did not stage that case. |
| A write of 500 KB of markup was refused as over 1 MiB. | Go's encoder writes `<` in six bytes. | Messages are written without those escapes. |
| In React Native, a row with relations lost a column called `__proto__`, in a complete answer. So did an insert. | Babel makes `Object.assign` of a spread. | One function joins the objects whose names are the app's. |

Time zones were right in Hermes, since a complete answer goes by the node's rules and needs no `Intl`. Its test now gives it such rules, and leaves no query of the corpus out.

## What held

- 886 keyed writes and mutators, each sent to three nodes at once, through a kill, a pause, a drain and a crash of Postgres. Each ran at most once, and all its answers agreed. No read at a write's position lacked it, and none of 658 events went back.
- After a restore, a kept key gave its first outcome, a lost one ran once anew, and a lost position held its write. Another user's identical key was that user's own.
- A stream lost a column and then a row as access was taken away, and ended with a ban or its token. A page of another origin could neither read nor write by cookies, and nginx's cache kept no answer.
- About ninety odd params and bodies gave the clean value's answer or a 400 that names the cause. Of one user's 30 unread streams of 5 MB, 13 were refused and the others cut off. A slow reader skipped 19 of 20 changes.
- A logout on the fallback stopped both tabs, and left no database, request or tunnel.
- 1,000 clients on the fallback saved each write once through drains and a kill. Their first load together took 9 to 24 s. Three drains gave no client a gap, and one on a busier machine gave five a gap.
  With all clients on two busy cores, gaps came with and without a drain, as "the node did not answer in time".

An nginx that is told to cache POSTs, whatever their status, keeps a refused upgrade's answer and gives it to the fallback too. Without that setting the client connects in under a second.

## Why the black-box check failed with `--http`

Sockets fail in the same way, and so does HTTP without TLS. The main thread of each of the check's two client processes was runnable all the time: it ran for 42 to 49%, and waited for a core for the rest.
The stale devices were those with the fake IndexedDB, which takes a whole turn of the event loop for each request. A turn serves ten devices' connections, and HTTP makes it longer.

All runs have 20 devices and a balancer. None had quiet cores: other work left its nine 3 to 15% idle. No run showed a wrong state or write.

| seed | way | the fake | processes | load | a write's median wait with IndexedDB; with memory, ms | calm p99, ms | verdict |
|---|---|---|--:|--:|--:|--:|---|
| 7 | HTTP, TLS | as it was | 2 | 163 | 6,671; 681 | 1,418 | `convergence`, `within-a-second` |
| 8 | HTTP | as it was | 2 | 97 | 3,536; 314 | 1,138 | the same |
| 7 | **sockets,** TLS | as it was | 2 | 108 | 1,327; 257 | 429 | `convergence` |
| 7 | HTTP, TLS | as it was | 5 | 108 | 1,118; 509 | 636 | held |
| 7 | HTTP, TLS | shares turns | 2 | 74 | 1,107; 261 | 465 | held |
| 8 | HTTP, TLS | shares turns | 2 | 77 | 984; 281 | 541 | held |
| 8 | HTTP | shares turns | 2 | 45 | | 1,041 | `within-a-second`; the check's own loop was 154 ms late |
| 8 | HTTP | shares turns | 4 | 71 | | 231 | held |
| 8 | HTTP, TLS | shares turns | 4 | 91 | | 537 | `convergence`, while the load rose past 130 and every kind of write took about 850 ms |
| 8 | the same again | shares turns | 4 | 90 | | 429 | held. The run above still counts as broken. |

So the fake now runs up to 64 tasks in a turn: 300 requests take 11 turns. The standard pass has TLS again, and four processes for that run. No bound, fault or seed was changed.
The loads differ between rows, so the table does not say what each of the two changes gains by itself. A run on an idle machine is still owed.

## A mend that gave wrong answers

To let markup through, we first sent every message of the Go client without HTML escapes. But a total is named by its query's text, which the client hashed with them. So any total with `<`, `>` or `&` in its query was 0, and complete. The whole test suite found that. Only writes go without escapes now.
