# Many-to-many as two relations

**Problem.** To show a film's actors, an app had to ask for `film_actor` rows, each with its actor, and unwrap them. It could not order that list by the actor's name, or limit it.

| option | outcome |
|---|---|
| A new operator on nodes, which keeps each parent's first rows of the far table. | Not built. No index gives that order, so the node would read all of a parent's junction rows anyway. It would save only what is sent. |
| Unwrap in the TypeScript builder alone. | Not built. The Go client, declarations in JSON, rules and mutators' SQL would each lack it. |
| **Put `via` in the query language, and have the parser expand it into two ordinary relations.** | Chosen. No operator, route or patch changed. Clients gather the far rows, drop repeats, sort and apply the limit. |

The limit stays on the inner relation, where it holds for each junction row. That is enough, because the first ten rows of a union are among the first ten of its parts.

It means `WHERE EXISTS (SELECT FROM junction ...)`, and not a join, so a row that two junction rows lead to is shown once. The random tests compare it with that SQL, which shares nothing with the expansion.

**The cost** is that a limit does not bound what is sent: a tag with 100,000 posts sends all of them to show ten. `whereExists` from the other side has no such cost, and the guide says so.
