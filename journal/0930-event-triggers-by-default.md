# Event triggers by default, behind a relay

## The problem

Logical replication carries no DDL. Levada learns of a migration from an event trigger, which writes the table's new shape in the migration's own
transaction, or else by [polling the catalog](0320-vouching-for-commits.md) before each delivery. Only a superuser may create an event trigger, and the role of the deployment
guide is none. So everybody who followed the guide polled, while most tests ran with triggers.

Polling cannot be made exact. Three known bugs were of that kind:

- A partition that comes and goes between two looks can be missed (U40).
- A migration is in the WAL before any snapshot shows it, so a commit in between is delivered with the old rows (U23).
- A table that loses its key stays published until the next look, and Postgres refuses the app's updates meanwhile (K8).

We ran each one's test with triggers, and none occurs. `polling_test.go` keeps both outcomes.

The way out that we offered was a statement in the log, for a superuser to run. It failed if some of the triggers existed already. Worse, its triggers called a function that
Levada's role owns. That role could make the function `SECURITY INVOKER`, and run anything as the next superuser to migrate.

## Options

| | why not |
|---|---|
| Delete polling. | Some hosted services have no event triggers. |
| The administrator owns all that the trigger touches. | That is most of the schema, since a table's owner can add a trigger to it. Every upgrade would need the administrator. |
| The trigger checks a hash of Levada's functions. | Every upgrade would need the administrator, and a function can change between the check and the call. |
| The administrator owns one wrapper. | As invoker it lends the migrating user's rights, and as definer the administrator's. |
| Run Levada's code in an index expression, where Postgres restricts what code may do to the session. | It needs DDL or a lock inside each DDL, and undoes the setting by which a rewrite is remembered. |
| **A wrapper that runs as a role with no rights.** | Chosen. |

Only the last was built; the others were rejected by reasoning.

## The design

`levada setup` makes the role and the schema `levada_relay`, two `SECURITY DEFINER` functions of that role, and the triggers. The functions call `levada.on_event` and `levada.on_detach` if those exist
and are granted. So setup and installation come in either order, and Levada's role upgrades by itself. A role that may create event triggers needs no relay, and gets direct triggers as before.

A new installation without working triggers is refused unless the configuration has `poll_for_migrations`. An existing one polls, since stopping would be worse.
`levada init` writes that line, and says so, if its role may not install triggers and nobody has.

Our first idea was that the change of role is enough. It is not, because Postgres restores the session's role when the function returns, and code can arrange to run after that:

- Levada's own deferred trigger for `DETACH PARTITION CONCURRENTLY` fires at the commit. It now goes through the relay too.
- Replaced code could queue another deferred trigger, declare a cursor `WITH HOLD`, prepare a statement, make a temporary view, set the search path, or alter the relay, whose owner it then is.
  The relay compares those before and after the call, and fails the DDL if any has changed.
- `pg_restore --no-owner`, or a restore into a server without the role, gives the relay to the restoring superuser. So the relay calls nothing unless it runs as `levada_relay`. `levada.triggered` asks the same, and the tailers poll until setup is run again.

## The cost

A trivial `ALTER TABLE` of an unsynced table, 1,500 times, on Postgres 15 without fsync, on a busy machine:

| | mean |
|---|---|
| no triggers | 0.11 ms |
| direct triggers, two runs | 0.42, 0.55 ms |
| through the relay, two runs | 0.93, 0.92 ms |

The comparison reads all of `pg_trigger` twice for each event, so it grows with the number of foreign keys; that was not measured. The change added about 470 lines and deleted about 80, apart from tests and documents.

## What is left

The relay is no sandbox. By reasoning, replaced code can still change a setting for the rest of the session, even the search path if it hides that behind `SET LOCAL`. Above `READ COMMITTED`, the comparison does not
see a deferred trigger that another session made after the snapshot. Levada's role is also a member of the tables' owner, so it can put a trigger on any table that a superuser later writes, as that owner can.

Plain Postgres has no administrator short of a superuser who may create event triggers. A test shows that `CREATEROLE` suffices for every earlier statement of setup; no hosted service was tried.
