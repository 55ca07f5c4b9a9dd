# What a migration costs the clients

**Problem.** Views, plans and held rows are all made for one schema. Changing them in place would have touched every operator, and
the path of every commit. Opening them all again costs as much as every client's first load.

**Choice.** A hub has one schema for life. A migration starts new hubs, and groups move to them as they do between busy loops. If the new
schema only adds to the old, the old hubs go on getting every tick, cast back to their schema, so a group waits only for its own views to open.
Otherwise they stay at the version before, and each group waits for its turn.

Tallyboard at scale 0.005, 1,000 clients on two nodes, on a shared and busy machine. The longest that a commit waited:

| | |
|---|--:|
| add a column with a default | 15 ms |
| add one that is filled | 43 ms |
| add an index and a table | 17 ms |
| tighten a rule; restore it | 1.1 s; 2.1 s |
| rename and retype columns | 1.7 s |
| drop columns and a table | 1.6 s |
