# 532. What one user can put in the ledger, and the lag that came with it

**The problem.** A client's ledger row keeps each rejection until the client acknowledges it, and Postgres logs the row whole at each write. A user with no write rule
sent writes that named a table of 190 random characters, which each rejection quoted, and never acknowledged. Sixteen sockets sent 5 MB and made 1.1 GB of WAL in 46 s.
After 20 s, other users' commits took 0.9 s instead of 0.1 s, although the node was a third busy. Nothing bounded a user's rows either: each new client id got one, for 97 days.

## The lag

The lag began abruptly when the rows passed 256 KiB, which is where the log cuts a commit into parts.

- **First guess: the engine,** which parses the rejections' JSON for each patch. It led the profile, but with 11% of a core.
- **Second guess: the node's reader,** which fetches parts on request and backs off. A trace showed it asking promptly, and getting one commit every 55 ms.
- **The cause,** from 40 samples of the goroutines: the tailer waited for room in its window in all 40, and the goroutine that stores batches in JetStream was asleep in 39. It rested
  50 ms after each short message, taking that to mean that it had caught up. But the last part of a large commit is short. So it stored 20 large commits a second, the
  window's 128 MiB filled, and every commit queued behind them.

It now rests only when it has stored all that was waiting. With that change alone, the attack made WAL faster (1.5 GB in 30 s), and others' commits took 0.13 s. Any app that commits over
256 KiB more than 20 times a second had the same ceiling.

## The bounds

| | |
|---|---|
| Bytes in a row | Beyond 8 KiB of rejections, further ones keep their id and code, and lose their message. A row stays under about 32 KiB. |
| Bytes logged | Each user has a token bucket on each node: 4 MiB at once, and then 64 KiB a second. Writes wait for it. A client whose 256 pending writes are all rejected is not slowed. |
| Rows | 1,024 for each user, or four times `sockets_per_user`. A new client displaces the one that wrote longest ago. |

The same attack now makes 4 MB of WAL in 46 s, and others' commits take 0.04 s. The commit is "Bound what one user can put in the ledger". These are single runs on a busy machine.

| option | why not |
|---|---|
| Stop quoting the client's text | A mutator's message may quote it too, and 512 short rejections still make a row that is logged 512 times. |
| Allow far fewer unacknowledged rejections | An acknowledgement travels only with a later write. An honest client with 256 rejected writes would be disconnected again and again. |
| One row for each rejection | It removes the repeated logging, but a patch would have to gather a client's rows, and each acknowledgement would delete many. It changes the engine for the sake of an attack that pacing stops. |
| Refuse a user's 1,025th client | An app that keeps nothing on the device gets a new client id at each page load, so an honest user would be locked out for months. |
| Ask Postgres for the row's length at every write | It would cost every write. The node asks at every eighth, and only if more than eight are unsettled. |

Deleting a row could let its client's writes apply twice. So eviction moves a horizon for that user, as collection does for everybody: an id from before it that has no row is told `client_expired`.
