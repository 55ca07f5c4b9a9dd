# S8. A role that could only create objects in `public` ran SQL as Levada's role

**Found by.** The review of b9051ec.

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

**What an attack found.** Three more ways, each now closed and tested in e2e/guest_objects_test.go:

- **S20.** The backfill of a table whose key has an extension's type, such as `citext`, put that type's schema in the path for all of `levada.fill_next`. Now only the statements that compare keys have it, and they name the schema of all else.
- **S21.** `levada.with_defaults` parsed a default's text in the app's path, where a guest's `concat(text, int)` fits better than the built-in one. It now binds the names first, and then changes the path.
- **S22.** Postgres takes `r.title` for `title(r)` if there is no such column. So a write that met a migration which its node had not heard of ran a guest's function of that name. Each run of operations now first locks its tables and those of its rules, and checks their columns.
  That costs one small query for each such table, and a write now also waits for its node to hear of a dropped column that it does not name.

The new precedence of the operators changed no expression, and no cast hides an index. A guest can make no cast between types that it does not own.

**What stays the app's.** The app's own triggers and defaults still find what their path holds, as they do when the app writes. Levada cannot change that without changing them. `levada doctor` warns of an open `public`.

**A second attack.** Nine migrations that drop or rename a column or a table, synced or not, held the next write for under 0.2 s, and for under 2 s without the event trigger. Keys that mix `citext` with an enum, a domain, `cidr` or `ltree` are backfilled.
One case was left, as [S30](S30-a-guests-operator-held-up-a-backfill.md), and has since been fixed: with an enum and an extension's type in one key, a guest's `>` for that enum is chosen. Postgres refuses it in a comparison of rows, so it never runs, but the backfill fails until it is dropped.
Comparing column by column could name each operator's schema, but an index then bounds the scan by the first column only, so each chunk would read again all rows of its enum's value.
