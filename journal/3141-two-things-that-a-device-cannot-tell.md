# Two things that a device cannot tell yet

This records what was weighed for DEV22 and DEV24. The last option of each has since been built: see their files in `bugs`.

## Whether a number is another process's temporary id

A client knows the ids that its own page or its storage has given out. A client in memory that gets one from another process saves it as an ordinary number, unless a foreign key refuses it.

| option | why it is not enough |
|---|---|
| Refuse every number of 16 digits that begins with 5 to 8. | Those are also card numbers, and ids from other systems. That refuses ordinary use. |
| Put a check sum into the id. | An id must fit a double, which leaves 32 bits for its block. A sum that misjudges one number in a million takes 20 of them, and tabs would then share blocks. |
| Have Postgres look the number up among the user's recent ids. | It finds only inserts that are saved already. One that is still queued in the other process is known nowhere. |

A complete fix needs an id that is no plain number, which would break every app that uses one.

## Whether a held write has been saved since

`maybeSaved` is false while Postgres can tell by a write's origin whether it has the write. But the device learns that only when the write is held. If the restore is then undone, or a copy of the device retries the write, Postgres has it and the flag is stale.
A retry is still safe: it ends as `restored`, and sets the flag. The danger is a user who discards the write and enters it again.

| option | why it is not enough |
|---|---|
| Set the flag whenever Postgres's history changes after the hold. | Every restart and failover would set it, and the black-box check rightly calls that wrong. It also misses the copy. |
| Ask again, by sending the origin with `hold`, which Postgres answers with `held` or `restored`. | This is exact, and is the way to go. Nothing tells the device when to ask, so it would send one write for each held one at every connection. It needs a question in the hello that takes many origins at once. |
