# The journal

One file for each key decision, written when it was made: the problem, what was tried, the numbers, and the wrong guesses.
Entries are not revised when the code moves on; a later entry says what changed.

| numbers | about |
|---|---|
| 001–009 | rows, queries, views and groups |
| 010–019 | Postgres |
| 020–029 | the log, and following it |
| 030–039 | the copy |
| 040–049 | sockets and records |
| 050–059 | writes, and the node as a whole |
| 060–069 | the Go client, and testing against Postgres |
| 070–089 | the lab and its checker |
| 090–099 | the browser |
| 100– | speed, faults and scale |
| 130–139 | operating it |
| 140–144 | trade-offs: records, spare rows, ticks and gaps |
| 150–154 | a second reading |
| 160 | the last check |
| 170–179 | the slice, again |
| 180–189 | personal queries, a third workload, and compiling |
| 190–199 | hostile clients and overload |
| 200–209 | the log, again: deaths, a thousand readers, power cuts |
| 210–219 | the target, again: the pace, the hold, storms |
| 220–229 | migrations |
| 230–239 | the checker and the faults, again |
| 240–249 | what the copy and the records cost, and the second hour of churn |
| 250 | measuring one node on an idle machine |
| 260 | a third reading: where the new parts meet |
| 270 | the last check, again |
| 280–289 | long lists, the gap, three more workloads, and memory |
| 290–299 | the awkward workload again, and a social network |
| 300–309 | starved nodes, strangers, and guessing |
| 310–319 | the checker: migrations, clocks, needless noes and the verdict |
| 320–329 | migrations, again |
| 330 | tests that failed by chance, and the time of `make test` |
| 340–349 | the target, a third time: slow machines, steering, growth |
| 350 | every case against the baseline |
| 360 | a fourth reading: where one hub, catch-up and drivers meet |
| 370 | the third last check |
| 380–389 | TLS, and a copy that is not in memory |
| 390–399 | three workloads from the format alone, and what views waste |
| 400 | attackers wait behind the rest |
| 410–419 | hidden values that steer nothing |
| 420–429 | migrations a third time: stalled scouts, frozen groups, and shorter holds |
| 430–439 | recovery: waits after faults, and migrations amid them |
| 440–449 | the checker: runs that failed by chance, the other noes, and columns |
| 450–451 | the TypeScript client: races in its tests, and faults |
| 460 | Go tests that failed by chance: a commit is streamed before it is seen |
| 470 | a fifth reading: frozen groups, and tests that had become easier |
| 480 | the fourth last check |
| 500–509 | values: claims that cannot be used, equality as in Postgres, every column type, and text in human order |
| 530–539 | safe by default: write rules for each verb, values too large to sync, the ledger's bounds, a cheap event trigger, declared queries, signed-out clients, twin databases |
| 560–569 | ready to adopt: ORMs, Drizzle's names, the test kit, bindings, server rendering, storage, and retries |
| 572 | one install, and a loop for development |
