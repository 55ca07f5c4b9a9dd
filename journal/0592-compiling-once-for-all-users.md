# 592. Compiling a query once for all users, built and removed

Replaced by [1040](1040-compiling-once-for-each-pattern.md).

**The problem.** Joining a query with its user's rules took about 7% of a Quaydesk node's processor time, and made about a third of its garbage. `18a7216` spent a quarter as much, because it compiled each query once and then filled in the values.

**The two designs.**

1. *Compile every request.* This is what we have. It is one path, and its result plainly depends on nothing but the request.
2. *Keep a generic form for each pattern of values* (`c1c3bbe`), as a database keeps a generic plan for a prepared statement. The compiler looks at values only to see which are equal, and how they sort. So two requests whose values have the same
   pattern compile alike, and the second only has its own values filled in. A query with a cursor, a search, a list from a param or a claim, or an aggregate is compiled every time. So is one whose rules test a range or a pattern on the same kind of value.

The second passed the random test that compares a used compiler with a new one, on 5,000 schemas. Three bugs that we planted in it failed that test, and a fourth needed a test of its own.

**What it gained.** These are shares of one node's profile, in one run of Quaydesk each on a busy machine ([the first design](runs/generic-forms-before-quaydesk.json), [the second](runs/generic-forms-quaydesk.json)).

| | compile every request | generic forms |
|---|---|---|
| compiling, of all processor time | 6.8% | 5.0% |
| compiling, of all garbage | about 30% | 18% |

With the collections that it saves, that is about 4% of the node. We had expected 7%. Quaydesk's queries that page, search or test a list of teams were still compiled each time, and parsing the values and checking the declaration remain.

**Why we removed it.** It was 400 lines, in which a mistake gives one user the rule of another. Every new kind of test would have had to say whether it looks more closely at a value. Four percent moves no workload inside a bound, and does not pay for that.
