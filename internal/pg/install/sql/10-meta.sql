-- Everything that Levada's upstream keeps in Postgres, apart from the publication and the slot.
-- It runs again whenever installVersion rises, so each statement must be repeatable.
-- Add a column by a line of its own, as below, which runInstallSQL leaves out if it can.

create schema if not exists levada;

-- pg_dump reads every table and sequence, and the database's owner must still be able to run it.
grant usage on schema levada to pg_database_owner;
grant select on all tables in schema levada to pg_database_owner;
grant select on all sequences in schema levada to pg_database_owner;
alter default privileges in schema levada grant select on tables to pg_database_owner;
alter default privileges in schema levada grant select on sequences to pg_database_owner;

create table if not exists levada.meta (
  one      boolean primary key default true check (one),
  version  int not null,
  database text not null, -- names this database through restores and failovers
  secret   bytea not null
);
-- Names the stored configuration. So does the ledger's note, by which a node knows the one that it has heard of.
alter table levada.meta add if not exists applied text not null default '';
-- An epoch has been minted here after one of another database, of which this one is a copy.
alter table levada.meta add if not exists copied boolean not null default false;

create table if not exists levada.ledger (
  client   text primary key,
  last     bigint not null,
  rejected jsonb not null default '[]',
  touched  timestamptz not null default now()
);
-- A hash of the client's user, who may have only so many rows.
alter table levada.ledger add if not exists owner text;
do $$
begin
  if to_regclass('levada.ledger_owner') is null then -- "if not exists" would wait for every mutator
    create index ledger_owner on levada.ledger (owner);
  end if;
end $$;
-- The client has been told that the ledger is behind it, and has gone on under another id. This one takes no more writes.
alter table levada.ledger add if not exists retired boolean not null default false;

-- When a configuration was last applied, in microseconds, even if it was in force already; 0 if by an earlier release.
-- started_with is when a node that has its own log last started, and with which tables, which need not be in force.
create table if not exists levada.applied (one boolean primary key default true check (one), at bigint not null, started_with jsonb);
-- When the first epoch was minted here, if this database is a copy of another; likewise in microseconds.
alter table levada.applied add if not exists copied_at bigint not null default 0;
-- When levada resume last chose this database's history, as pghosts.Line explains.
alter table levada.applied add if not exists resumed_at bigint not null default 0;
-- When the database got a new name, since a restore took the schema levada away and the first process did not know the former.
alter table levada.applied add if not exists renamed_at timestamptz;
alter table levada.applied drop if exists era;
insert into levada.applied (at) values (0) on conflict do nothing;
-- A dump from before this table was made, if restored in place, brings back its rules and leaves the later time here.
update levada.applied set at = 0 from levada.meta where version < 25;


-- An earlier release's tailer may leave out rows, or make other schemas of the same notes. So it may neither claim the slot,
-- which it does under slotLock, nor deliver from a copy of that. Its nodes go on following.
create or replace function levada.refuse_earlier_tailer(delivering boolean) returns void
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  if current_setting('application_name') <> 'levada-control' then
    return;
  elsif coalesce(current_setting('levada.release', true)::int, 0) < (select max(version) from levada.meta) and (delivering or exists (
    select from pg_locks where (locktype, pid) = ('advisory', pg_backend_pid()) and classid::int8 << 32 | objid::int8 = x'6c65766164610002'::int8))
  then
    raise 'a later release has upgraded the schema levada, so only its processes may read the slot: upgrade this one';
  end if;
end $$;
