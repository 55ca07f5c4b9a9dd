# Splitting the widest types

**Problem.** Sixteen Go types had over 35 methods, and nothing kept them from growing. `upstream.DB` had gone from 36 to 70. The widest TypeScript class has 21.

**Method.** For each method we listed the fields and the other methods that it uses. A group of methods that alone uses some fields is a part.
Embedding such a group, or turning its methods into functions, would lower the count too. But every method could still reach every field unseen, so we did neither.

| type | methods before | after | its new parts |
|---|--:|--:|---|
| `upstream.DB` | 70 | 34 | the connector, the wanted tables, the installation, and what past tails have learned |
| `core.Core` | 64 | 35 | the driver, the held rows and the rooms. The token, queries and writes had state already, and now have their methods. |
| `ivm.run` | 50 | 29 | the router and the judge |
| `write.Writer` | 45 | 33 | the guard of history, and the quotas |
| `oracle.generator` | 44 | 34 | the source of values |
| `ivm.stage` | 43 | 34 | an aggregate's counter |
| `replica.Replica` | 41 | 35 | one evaluation of a query |
| `run.Run` | 40 | 34 | its pruned partitions |
| `check.client` | 40 | 34 | the check of temporary ids |
| `store.engine` | 39 | 30 | the flusher |
| `link.Link` | 39 | 35 | the choice among nodes |
| `gateway.Server` | 37 | 34 | the decoder |
| `check.translation` | 36 | 35 | a statement's arguments |

**Cost.** The engine's parts are fields of their owner, so `BenchmarkOpeningViews` and `BenchmarkRepairingViews` allocate as often as before.
In four alternating runs on one core of a very busy machine, the first took 4.2 to 5.5 s of processor time before and 4.3 to 6.0 s after. The second took 5.7 to 8.7 s before and 5.2 to 7.6 s after. That noise would hide a change of a tenth.

**What stays wide.** `row.Type` (46) and `query.Cond` (37) are values. Their methods all read the same few fields, so they have no part to take out. `hub.Group` (37) has its parts already, and passes events between them.

**What is not separate yet.** The router, judge, counter, flusher and check of ids have their own fields, but keep a pointer to their owner, whose reader, lock or findings they need. So none can be tested alone.

**What failed.** Some tests changed a setting after making the client, or made a `Writer` without its constructor. A part that is given its settings when it is made sees neither. Those tests now set up the part, and assert what they did before.

`TestNoTypeIsTooWide` fails for any other type with over 37 methods.
