# S8. A role that could only create objects in `public` ran SQL as Levada's role

**How it showed.** A role with no other right created `public.to_timestamp(bigint)`. The first write of any client ran it as Levada's role, and it read Levada's secret.
Every role has that right in a database that was upgraded from Postgres 14 or older. An operator, such as `=` for two `varchar`s or for a domain, worked as well.

**Cause.** Writes and records ran with `public` in the search path. Postgres prefers a function or an operator that fits the arguments' types exactly, wherever in the path it is.

**Fix.** Those sessions now have only `pg_catalog` in their path. A write still needs the app's path for the app's triggers, from its first operation until it commits.
So each statement of that stretch names the schema of every function and operator, and each of Levada's functions that it calls sets its own path (internal/write/qualified.go).
An extension's operator is in the extension's schema, which may be `public`. Its operands are cast to the extension's type, for which the real operator is the exact fit.
With the tag `invariants`, every such statement is checked for a name that lacks its schema, so that a later change cannot bring the bug back.

**What lost.** Leaving `public` out of the path would break most apps' triggers. Looking for suspicious functions before each write loses a race against one that is created just after the look.

**Test.** `TestLevadaRunsNothingThatAGuestPutInPublic`, with about 400 such functions and operators.

**Cost.** One more round trip for each new connection that writes. `pg_catalog` always comes first for a write's triggers.

**What stays the app's.** The app's own triggers and defaults still find what their path holds, as they do when the app writes. Levada cannot change that without changing them. `levada doctor` warns of an open `public`.
