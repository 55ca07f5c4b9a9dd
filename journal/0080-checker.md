# A checker that asks SQL

**Problem.** The engine and the Go client evaluate queries with the same ideas, and in part the same code, so one agreeing
with the other proves little. The checker had to be written from the documents by someone who had not read either, and to
judge a state at any of a run's versions: up to 1.8 million of them in ten minutes.

**Choices** (9137084).

- *Everything that a state is compared with comes from SQL.* A query, its read rules and the protocol's evidence rules become one
  statement. The same translation, without rules, runs on the replica in temporary tables. The evidence rules are checked twice
  that way: the replica must hold exactly those rows, and those rows must give the right answer. 28 cases worked out by hand
  hold the translation to the documents.
- *One pass through the history, with many versions open at once.* The replay stops at a wanted version only until an idle
  connection has taken a snapshot, and goes on while that connection works. I thought of giving each row a range of versions
  instead, which allows any order, and did not build it: it changes the keys and indexes that the plans depend on.
- *Two depths.* What needs no SQL (position, digest, real commit, ledger, query states, contents of shown rows) is checked on every
  state. SQL is asked about a uniform sample, and about every client's last state, at the last commit and not at its own version:
  a client that missed its last patch is right at its own version.
- *`ilike` by `translate`.* `lower` depends on the server's locale, and under `C` knows only ASCII. The checker lowercases exactly
  the characters that Unicode maps to one of the pattern's.
- *A doubled write* does not show in the ledger if the second run bypassed it. So a write with a new id or its own time among its
  values is also looked for in every other commit. Other writes cannot be told from a backend's, and docs/promises.md says so.

**A wrong guess.** I left it to Postgres whether to plan a statement once or for each set of arguments. On Quaydesk at scale 1
it planned once, for an average tenant, and most statements that I caught running were 100 to 250 ms old: they were reading the
giant tenant. Planned each time (f808379), one client's queries and evidence take 95 ms in all. At scale 0.002 planning each time is
the slower way, 67 ms against 40, so it is forced only when some table has 100,000 rows. The machine was shared and busy.
