# 971. Settings as people write them

**The problem.** Our parser refused `.env` files that dotenv reads, such as one with a byte order mark, and its error named no line. A URL went to three separate calls of pgx, which passes an unknown option to Postgres as a setting. Postgres refuses the connection, and a node took that for an outage and waited for ever. Only the development commands dropped Prisma's options.

## URLs

Package `pgurl` now turns every URL into libpq's form. It has a table of other drivers' options, to drop or to translate.

- Dropping every unknown option would be shorter. But a misspelt `sslmode` would then silently lose TLS.
- Refusing every unknown option needs no connection. But any setting of Postgres is a valid option, and only the server knows them all.

So Postgres judges the rest, and a refusal of what the URL says ends a process that is starting. pgx has no error types for a server without TLS or channel binding, so those are matched by their text, and a test against a real server pins that.

`ssl=true` stays `sslmode=require`, as in libpq and in the last release, although node-postgres and JDBC check the certificate. Those tools have their own stores of authorities, so checking would break URLs that work.

## .env files

| parser | verdict |
|---|---|
| godotenv | Replaced. It gives no line numbers, and its references see neither the environment nor an earlier file. |
| Our own copy of dotenv's grammar | Not built. It would read every file, but it skips a malformed line silently, and would be ours to keep. |
| Docker Compose's | Chosen. It counts lines, and has `${NAME:-default}`. It refuses a `//` comment, backticks over several lines, and text after a closing quote. It links logrus. |

Compose reads `pa$$word` as `pa$word`, and `pa$word` as `pa`. A secret that is silently changed is worse than a refusal, so a dollar sign reaches the parser only if it names a variable that exists, or gives a default.
