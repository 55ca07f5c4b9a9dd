# 2320. A host without a superuser

**The problem.** Most users have a managed Postgres. On imitations of those, the manual's first statement was denied, `levada setup` crashed the server, and `levada doctor` passed a server on which no node could start.
Every test had run as a superuser, or as a role that a superuser had prepared.

## Who owns the tables

Only a table's owner may publish it, so Levada's role was made a member of the owner. From Postgres 16, granting a role needs the admin option on it, and no role has that on itself. On a managed host the owner is usually the administrator, so nobody can make that grant.

| option | outcome |
|---|---|
| Give the tables to Levada's role | The app's tables would then depend on a role that an uninstall should be able to drop. Not built. |
| Have `levada setup` install functions that publish with the administrator's rights | Writes, backfills and replica identities need the owner too. That is a second relay, with far more rights than the first. Not built. |
| Run as the administrator | It works, and is tested. The manual offers it as the short way, with its cost. |
| A third role, `table_owner`, of which both are members | Chosen. The administrator can make it, and keeps every right on the tables. Migrations must begin with `SET ROLE`. |

Doctor gives that advice when the owner is a superuser or may create roles. The manual also grants `pg_monitor` now: Supabase's and Neon's administrators can pass that on, but not `pg_read_all_stats`, which it includes.

## Functions that a host refuses

A host may revoke a function, or replace it by one that raises an error. The catalog shows only the first, so each start calls them all, with arguments that do nothing, in subtransactions that are rolled back.
Fourteen are needed, and their refusal ends the start. Six serve only the second tailer or the repair of a rare fault, so only doctor warns of those. A test searches the source for such functions that the list lacks.

We considered doing without `pg_walfile_name`, which one third party says that Aurora refuses. The timeline can also be had from two functions of the control file, but those may be refused as well, and are read from disk at each call. Not built.

## The imitations

Each has its provider's roles, on Postgres 17. Plain Postgres lets only a superuser create event triggers, so running `levada setup` as one would have skipped the step that crashed.
A small extension in C therefore lets the administrator create them. It also refuses `GRANT … TO CURRENT_USER`, on which supautils 3.2.2 crashes; supautils itself is in no registry that CI uses.
`pg_receivewal` stands in for Neon's storage. RDS's `rds_replication` is imitated by the attribute. Cloud SQL's and RDS's right to grant `pg_monitor` is assumed, not taken from their documents.

## Passwords

The driver read the password file once, when it parsed the URL. Every login now parses the URL again, in a hook that all connections inherit, so no pool can be left out.

A password in the URL or the environment cannot change in a running process. Exiting would end the reads of a node that nothing restarts. So the node goes on serving, and fails `/live` and `/ready` while it is held up and a fresh login is refused.
An outage of Postgres still fails neither: it passes by itself, and a restart would only lose the clients.
