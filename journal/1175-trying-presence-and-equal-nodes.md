# 1175. Trying presence, and three equal processes

One script followed the manual, with the built binary, Postgres 17, TypeScript clients and a real `@levada/server` backend. It went from one node to three on the same folder, started them in the order c, a, b, and added a fourth.
It then restarted each of the three, and killed one. Clients and the cluster used TLS. Three clients shared a room throughout, and called ten mutators a second: all 422 were saved, and Postgres and each client had 422 rows.

These held too: a revocation; `levada apply` taking a room rule away and back; three spellings of a `citext` key; a `user` inside a state; the limits of 16, 64 and 200; and `doctor` with none, half and all of the grants.

## What was found

**A room's gate did not ask for a [session](../docs/sign-in.md#end-a-session).** It took the socket's first patch as proof of one. So a client that refreshed to a revoked token with wider claims was let in until the session's own gate had an answer.
During the backfill of a column that the session rule reads, that answer waits for the backfill. And a banned user left only as a closed socket does: the others saw them for 2.3 s.

Now a gate admits only while the session holds, under the latest schema and at the same commit. So rooms close during such a backfill, and a banned user is gone in 50 ms, which is how often the script looked.

**A room's name could pass to another row.** It held the key's sort order, which for an enum is the label's position. After `ADD VALUE … BEFORE`, a node that had followed the migration gave one row the name that a slower node still gave another.
A new primary key did the same. Six such migrations on healthy nodes mixed no rooms, so only a test of the names shows it. A name now has the key's columns, and the label itself.
