# E33. The Postgres password could be seen in two places

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** `levada dev` gave its node the URL on the command line, which `ps` shows to every user. And `postgres://u:123/SECRET@host/db` parses as the host `u`, the port 123 and the database `SECRET@host/db`, which each failed connection logged.

**Fix.** The URL goes to child processes in their environment. A URL with a `/` before its first `@` is refused, with the remedy and without its text.

**The attack on the fix.** Of 21 malformed URLs, a password with an unescaped `@` was still logged, as part of the host's or the database's name, and so was one with a `/` and then a `?`. Those are now refused too.
A password with a space, unquoted in a string of keywords, is still shown from that space on, in the one error that says why the node does not start.

**Tests.** `TestANodesCommandLineDoesNotShowItsPostgresURL` and `TestAPasswordWithASlashIsNotTakenForTheDatabasesName`.

**Cost.** In a URL with no user, an `@` in the database's name must be written `%40`.
