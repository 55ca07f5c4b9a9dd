# 534. Declared queries

**The problem.** A node ran any query that a client sent. An ordinary user could nest one guess under 10,000 of their own rows, so that a right guess went over the budget and a wrong one did not,
and so read another tenant's reset token in 9 s. [302](0302-a-guess-a-second.md) had named the remedy, to run only the queries that the app lists, and had left it because our own client makes up queries as it pages.

**What we built** (75908cb, and 9ba82c3 for TypeScript). A declaration is a query with room for variation: params, optional filters, a choice of orders, a greatest limit, and paging. The client still sends
an ordinary query, and the node checks that it is an instance of some declaration. Declarations are stored in Postgres with the tables and the rules, so every node changes them at the same commit.

Only the chosen design was built. The others were judged on paper.

| option | why not |
|---|---|
| A list of exact texts, as in GraphQL's persisted queries | A screen with six optional filters and three orders needs 192 of them, and more for each way in which a page can end. |
| Ask the app's backend what a named query means, as Zero does | Any code can then make a query. But every open waits for the backend, a storm of reconnections lands on it, and a node cannot know the queries in advance to build indexes for them. |
| The client sends a name and its arguments, and the node expands the template | The check is then a lookup. But the client needs the query itself to answer locally, so the node and each client would need expanders that agree exactly. And when a name's declaration changes, an old version of the app would be sent the rows of a query other than the one that it runs. |
| **Send the query, and match it** | The protocol does not change, and a name means nothing on the wire. An old app works for as long as some declaration covers its query. |

**What matching costs.** Filters may come in any order, so pairing them with optional ones is a search. It stops after 10,000 steps, and a test counts them. The declarations that a text can match are cached by that text,
and what is left for each open is to compare params: 250 ns in `BenchmarkCheck`, on a busy machine. Queries are compared as JSON, so a field that the language gains must be equal on both sides, and is safe with no change here.

**Paging** was the hard part. An earlier page has no limit, and ends at a row instead, so that rows can move into it. `"paged": true` therefore allows the exact conditions with which a client spells "up to this row", and any cursor.

**What it does not close.** A declaration with a range, a pattern or a cursor still lets a user aim at hidden rows, and a declared limit lets them pad a query to the edge of a budget. We had expected declarations alone to end
guessing through refusals. They do not: see [536](0536-twin-databases.md).
