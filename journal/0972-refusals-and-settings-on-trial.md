# 972. Refusals and settings, tried under load and against other tools

[970](0970-no-refusal-is-final.md) made clients retry refused tokens and queries, and [971](0971-settings-as-people-write-them.md) changed how `.env` files and URLs are read. Neither had met a crowd, or the tools that it imitates. Each figure here is from one run on six shared cores.

## Tokens

3,000 Go clients, each with a pending write, had tokens of a key that a mock service listed 25 s late, or did not deliver for 25 s because it hung.

| | before | after |
|---|---|---|
| requests to the key service, late / hung | 7 / 2 | 7 / 2 |
| sockets that the node left unanswered, late / hung | 2,436 / 14,227 | 0 / 0 |
| calls of the token function a second, late | 600 | 182 |
| p99 of a good user's first load meanwhile, late | 156 ms | 45 ms |
| from the cure until all writes were saved, each once | 4 to 6 s | 5 to 9 s |

- A token was meant to wait 2 s for a fetch, but waited the fetch's 30 s. Clients give up after 4.8 s.
- 600 calls a second would be 20,000 for 100,000 clients, on a backend that is used to one an hour from each. A client now asks after the first two refusals, and then after every fourth. The cost is that a cure which needs a fresh token can take 24 s.
- **The action `retry` broke the last release's clients.** They keep a refused token until it is due, and their apps were told to call `refreshToken()` on `stopped`, which no longer came. The action is `stop` again. `retry_ms` tells a newer client that it may go on.
- The TypeScript client never went to the next node.
- An app could not trust `unauthorized` to mean "sign in again". A token function that fails for lack of a network gave it too, and any other error displaced it. The first is now `no_token`, and the refusal stays.

## Queries

500 users each kept open a query of over 50,000 rows, on a node with two cores, and one of them 31 such queries. This is the p99 of opening a small query, in two spans of 15 s after the first.

| | no retries | as in 970 | now |
|---|---|---|---|
| a user with no refused query | 1 to 12 ms | 20 to 40 ms | 12 to 18 ms |
| a user with one | 1 to 12 ms | 23 to 31 ms | 59 to 95 ms |
| the user with 31 | 1 to 12 ms | 724 to 885 ms | 139 to 217 ms |

The retries used up that user's share, so all their work went last. The delay for `over_budget` now grows with the number of waiting queries. Retries are still not free: that would need the node to remember a refusal until its table changes, which was not built.

Both clients also showed a refused query as loading when a new socket's first patch had no answer to its retry. The refusal now stays.

## Settings

Tools disagree. To npm's dotenv `a#b` is `a`, and to a shell it is `a#b`. `pa$word` is kept by dotenv and cut by dotenv-expand. So no choice of parser is right for every app. Compose's also needed two passes, a private character and the text of its errors, linked logrus, and refused a file for a line that Levada never uses.

Now one expression finds each assignment where dotenv does, and godotenv reads its value again. If the two differ, or a `$` names nothing, the variable is unclear. That is an error, with its line, only when Levada needs the variable.

Of 50,000 generated files, most with awkward passwords, 15,967 were refused. The rest gave dotenv 17's value, except 108 with `\$`, which becomes `$` as in every tool that expands. 1,120 gave dotenv's value but not the last release's: 334 where that release kept a part of a comment, and 786 with a line such as `Y:` or `W="C:\dir\"`, which swallows the next. The first run also showed that an indent of non-breaking spaces hid a line.

`ssl=true` now checks the certificate, which reverses 971: a refusal that names the option is better than silently less safety. The three errors of pgx are still matched by their text. They have no types, and the other way, to call every unknown error final, would end a node for a passing fault.

**The cost.** 472 lines added and 152 deleted, with tests. Two modules fewer, and godotenv back.
