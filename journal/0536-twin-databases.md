# 536. Checking from outside that a refusal tells nothing

**The problem.** [410](0410-a-hidden-value-steers-nothing.md) promised that a hidden row's value changes nothing that a user hears, but only for a column in no key, rule or index. Its tests ran inside the simulation and compared
the engine's own counters, so they could not outlive that engine. We wanted the promise for every column, and a test that knows nothing of how a node runs a query.

**The tests** start real nodes on twin databases, which have the same readable rows and other hidden ones, or none. One client does the same things against each, and every patch must be the same, but for its versions and the order of its rows.
Every query is declared, and there are nine kinds of read rule.

- `TestARefusalDoesNotTellAHiddenValue` pads each of nine kinds of guess with readable rows, and searches for the limit at which it is refused. It does so for a query's rows, a query's bytes and a user's total. If one hidden row counted, the edge would move.
- `TestHiddenValuesChangeNothing` opens 300 random queries under a small budget, between commits that change rows, hide them and show them. About 30% are refused when opened, and 4% later.

**What they showed of the engine of 410.** With twins that differ only in an unindexed column, both pass. With twins that also differ in an indexed column and in the key, both fail: the first at its 262nd patch, and the second at its 35th and 190th, for two seeds.
So declaring queries is not enough. A declared limit is all that a user needs to reach the edge, and one hidden row that a declared filter finds then tips the query over it.

**The rule that follows.** A refusal may depend only on what the user is sent. No count of work, and no count of memory that includes hidden rows, may refuse a query, because a user can pad any such count to its edge.
Even the choice between two messages can tell: whether rows or bytes run out first depends on the order of reading, that on the access path, and that on how many hidden rows a range has.

**The new engine keeps to that rule,** and passes with twins that differ in every column, in their rows' lengths, and in having hidden rows at all. Three things were learnt on the way.

- A refusal that a commit causes may be sent just before that commit's patch, or in it, as the timing falls. For such a step the tests compare the states and the digest of the resulting rows, and not each patch.
- We planted two leaks: a hidden row that counts as one row, and a user's total that counts a view's memory. With the first seven rules, the search for the edge missed both. The planner always started from the user's own
  memberships or shares, and never looked at a hidden row. Two rules of the form `not exists`, which no index can start from, make it look. Both leaks are now caught.
- Common views then opened a real leak. Users whom no row mentions share one view of a list, and have a second for their own marks on it. A user whom some row mentions has one view for both. The budget was for each view,
  so 100 marks were refused only if a hidden row that matched the guess mentioned the user. We found it by reading, since no case had put the guess at the root; one now does. The budget now applies to the union of a query's parts.

**What is given up.** The engine of 410 did the same work in both twins, so time told nothing of an unindexed column either. That cost honest searches over ten times their price, and is gone. [The page on security](../docs/security.md#what-timing-can-tell)
has what a stopwatch now shows: a thousand hidden rows plainly, and one row not in 300 tries.

**What `doctor` names.** Time still depends on hidden rows, so `doctor` lists the declarations that compare a sensitive column with a client's value. It used to name every indexed text column of a table with a read rule.
An index no longer matters, since a node builds its own. It now goes by the declarations, and by a column's name or its being unique. That is a guess, and it misses a secret with an innocent name.
