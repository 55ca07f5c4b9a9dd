# 683. Indexes from the declarations

**The problem.** A node built an index only after queries had wasted as much work as building it takes ([583](0583-plans-by-cost-and-our-own-indexes.md)). So the first users of a query ran without it, on every new node, and a node that joined
a busy cluster got its share of clients at its slowest. In one run of Quaydesk, 37 hydrations scanned one table 119 times, and were over half of all the work of hydration.

**The options.**

1. *The ideal index for every way to run every declared query.* We did not build this. A declaration with six optional filters and three orders has 24 such indexes on its largest table, before its read rules add more. Each slows down every write.
2. *Run each declared query with real values,* and take the advice that traffic would give. A node has no values or users before its first client, and made-up ones mostly find no rows.
3. *Go by the shapes, and check with a few rows.*

**We chose the third** (`23c7a0c`). Each declaration is compiled with its read rules and made-up values. For each lookup that its views could make, in a hydration or a repair, the node asks whether some index of Postgres's
seeks by the selective equalities and gives the order. If none does, and the nearest would read over 128 rows for the values of the table's first and last eight rows, it builds one. An optional filter gets no index of its own.
Traffic still adds what this leaves out. Nothing in it depends on a node's own traffic, so a node that joins builds the same indexes, unless a table has crossed a threshold in between.

**Two wrong guesses.**

- We first went by shapes alone for *which* equalities an index lacks. Every rule of Quaydesk tests the tenant, and no index of its tickets by team or by assignee has that column, so the node built four of them a second time with the tenant in front. It now reads 32 rows from
  the existing index for each sampled row, and is content if one in eight also has the missing value. A team implies its tenant, so those four are gone.
- We compiled each query only as one user's own. But most users get a common view with a personal part, and those look rows up the other way round: "who has snoozed this ticket", and "all of my read marks".

**A node does not wait for these indexes.** They take a few seconds, and it serves clients meanwhile. Waiting would make the first loads fast, but would hold back a node just when a cluster has lost one.

**What it builds.** At scale 0.2, with what traffic added in 40 s:

| | the copy, MiB | own indexes, MiB | work of hydration at `b9051ec`, millions | at `7255650` |
|---|--:|--:|--:|--:|
| Quaydesk | 1,296 | 76 | 17.7 | 3.6 |
| Ledgerwick | 203 | 51 | 16.9 | 3.7 |
| Quillnest | 318 | 46 | 14.4 | 8.2 |
| Parleyhall | 341 | 24 | 15.9 | 10.9 |

These are the runs of [680](0680-changes-that-reach-a-view-in-vain.md), so the gain is also that of the new planner and of other work. We did not measure the declared indexes alone.

**What it misses.** Sixteen rows are a small sample, and the ends of a table are not typical. Cratewright's fulfilments by location, Parleyhall's search of messages and seven indexes of Quillnest were not foreseen.
Those that cost enough are built from traffic, as before.

**Trigrams.** The node did build a trigram index for patterns such as `%zq%`, which have no three bytes in a row, and could then never use it. It no longer does. A word with no hit in a million rows takes under 1,000 units of work, which is 0.4 ms,
and its view holds under 1 KiB: `TestAWordWithNoHitInAMillionRowsReadsAndRetainsAlmostNothing`.
