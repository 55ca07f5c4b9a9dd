# The slowest search, and the slowest count

Over a million rows, a search should answer within 100 ms and a count open within 1 s. One kind of each missed that.

## The search

"The newest 20 rows with this word" took 240 ms if only the oldest quarter of the rows had the word. A scan in order had to read 750,000 rows to find the first, and the index of words gave 250,000 candidates to read and sort.

| option | outcome |
|---|---|
| Race the two paths. | What we had: 201 and 213 ms at p50, 236 and 238 at p99. |
| Keep the index of words in the query's order. | Not built. It needs an index of 169 MiB for each order. |
| **Scan in order, and pass over the entries that are no candidates.** | Chosen, in `bcdd325`: 53 and 47 ms at p50, 73 and 63 at p99. |

An entry of any index says where its row lies in the run's file. A *sieve* is a bitmap of those places, made from the candidates, so the scan tests an entry without reading its row. A lookup makes one only after its scan
has cost about as much as that does, so other searches pay nothing. It serves `like` and tests of arrays and JSON too. [The guide](../docs/search.md#what-it-costs) has every kind of search.

## The count

A count whose condition has a subquery must remember which rows it counted ([610](0610-aggregates-as-rows.md)). It kept their keys in a map, and took 1.01 s.

| the keys are kept in | outcome |
|---|---|
| a map | About 50 bytes a row. |
| a map of 64-bit words, one for each 64 neighbouring keys (`8297834`) | Small for serial ids, but no help for UUIDs: the map was 43% of their profile, and `not exists` took 1.6 to 1.9 s of processor time. |
| **a sorted array, and a map for the keys that come out of order** (`0287701`) | Chosen. Scans give keys in order, of whatever type. The same count took 1.2 to 1.4 s of processor time, on the same overloaded machine. |

These are the times from opening to the answer on a real node at `c418d42`, for a million issues and 250,000 comments. Each is the range of five counts (`TestCountsOfManyRows`). We had no idle machine.

| the issues that have | keys | ms, with a load of 65 to 90 on 32 cores | ms, with a load of 26 to 54 |
|---|---|---|---|
| some comment | serial | 661 to 983 | 508 to 591 |
| some comment | UUIDs | 882 to 1,072 | 582 to 643 |
| no comment | serial | 950 to 1,131 | 838 to 995 |
| no comment | UUIDs | 1,021 to 1,485 | 929 to 982 |

So `not exists` meets the aim with no room to spare, and misses it on a crowded machine. Most of what is left is a million lookups, one for each issue. Merging the two indexes would avoid those, but the planner has no such path, and we did not add one.

## Under a fault

The films workload has counts, chosen columns, human order and tests of arrays and JSON. [With a node killed](runs/language-films-kill-node.json), and TypeScript clients among the Go ones, the checker found no violation.

Two earlier attempts at that run, at a load of 157, ended with "a tab never learned of write", before the checker ran. We traced the second. A tab records each frame with a synchronous request, which then took longer than the time between
two frames, so its other tasks starved: writes that were made in the first 17 s were sent after 83 s. We changed no limit of the test.
