-- The seal says which database, ledger and tables the clients' writes have gone to. A dump carries these numbers, and
-- makes objects that have others. Package seal has the rest.

drop function if exists levada.runs_dump, levada.notice_restore, levada.end_restore;

-- Tells this database from any that is made from a dump of it.
create or replace function levada.place() returns text
language sql stable set search_path = pg_catalog, pg_temp
return (select system_identifier || ' ' || oid from pg_control_system(), pg_database where datname = current_database());

create table if not exists levada.seal (
  one    boolean primary key default true check (one),
  place  text not null,
  ledger oid not null,
  turn   bigint not null default 0,      -- changes whenever commits may have been lost though the ledger has stayed
  former bytea[] not null default '{}',  -- the latest secrets that levada resume has replaced
  named  boolean not null default true,  -- levada.meta.database is final; until then the first node may give its own
  blind  boolean not null default false, -- it was installed over a backup, and no node has said which columns were synced
  moved  boolean not null default true   -- a node has moved the sequences on since the last levada resume
);

create table if not exists levada.sealed (
  name      text primary key,
  qualified text not null, -- as regclass prints it
  relation  oid not null,
  writable  boolean not null,
  held      boolean not null default false -- its last note found it gone or replaced, and did not accept that
);
do $$
begin
  if to_regclass('levada.sealed_held') is null then -- "if not exists" would lock the table
    create index sealed_held on levada.sealed (name) where held;
    create index sealed_qualified on levada.sealed (qualified);
  end if;
end $$;

-- The tables that a tailer has seen clients write. No rule says which those are for a mutator.
create table if not exists levada.written (name text primary key);

-- The row that seals a relation as the table that a configuration wants.
create or replace function levada.seal_of(wanted jsonb, relation oid) returns levada.sealed
language sql stable set search_path = pg_catalog, pg_temp set quote_all_identifiers = off
return row(wanted->>'name', format('%I.%I', (wanted->>'namespace')::name, (wanted->>'relation')::name), relation, exists (
  select from unnest('{write,insert,update,delete}'::text[]) verb, jsonb_extract_path(wanted, 'rules', verb) rule
  where case when jsonb_typeof(rule) = 'object' then rule - 'columns' <> '{}' else rule not in ('false', 'null') end),
  false)::levada.sealed;

-- Names the ledger and its turn. Each write carries the number that its node knows, so a node writes nothing after a
-- levada resume until it has followed that.
create or replace function levada.ledger_number() returns bigint
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return coalesce(to_regclass('levada.ledger')::oid::bigint, 0) # coalesce((select turn from levada.seal), 0);
end $$;

create or replace function levada.in_place() returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return exists (select from levada.seal, pg_control_system(), pg_database d where datname = current_database()
    and place = system_identifier || ' ' || d.oid and ledger = to_regclass('levada.ledger'));
end $$;

-- The tables for which writes wait. To print a regclass takes no lock and no right, and ignores the caller's snapshot.
create or replace function levada.unsealed() returns setof levada.sealed
language plpgsql set search_path = pg_catalog, pg_temp set quote_all_identifiers = off set jit = off as $$
begin
  return query select * from levada.sealed s where held or relation::regclass::text <> qualified
    and (writable or exists (select from levada.written w where w.name = s.name));
end $$;

-- Keeps levada.sealed in step with a table's next note, and says whether the table is closed until levada resume.
-- Another relation may take the place of one that clients do not write, unless more than that has been replaced.
create or replace function levada.hold(of_name text, wanted jsonb, present oid) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  was levada.sealed;
  becomes levada.sealed;
begin
  if of_name = 'levada.ledger' or wanted->>'name' is null then
    delete from levada.sealed where name = of_name;
    return false;
  end if;
  becomes := levada.seal_of(wanted, present);
  select * into was from levada.sealed where name = of_name;
  if not found then
    insert into levada.sealed select becomes.* where present is not null;
    return false;
  elsif present is distinct from was.relation then
    becomes.held := was.held or was.writable or exists (select from levada.written where name = of_name)
      or not levada.in_place() or exists (select from levada.sealed where held);
    if not becomes.held and present is not null then
      becomes.held := exists (select from levada.unsealed());
    end if;
    if becomes.held or present is null then
      becomes.relation := was.relation;
    end if;
  end if;
  if becomes <> was then
    update levada.sealed set (relation, writable, held) = (becomes.relation, becomes.writable, becomes.held) where name = of_name;
  end if;
  return becomes.held;
end $$;

-- Fails while writes must wait, with an error that nodes and backends take for a passing one. A note can come late, so
-- this also looks at the catalog. If there are too many tables to look at each time, the caller chooses 'none', those that
-- the transaction has 'locked', or 'all'.
create or replace function levada.expect_seal(among_many text) returns void
language plpgsql set search_path = pg_catalog, pg_temp set quote_all_identifiers = off set enable_seqscan = off set jit = off as $$
declare
  broken boolean;
begin
  if among_many = 'all' or not exists (select from levada.sealed offset 200) then
    broken := exists (select from levada.unsealed());
  else
    broken := (select min(name) from levada.sealed where held) is not null or among_many = 'locked' and exists (
      select from pg_lock_status() l, lateral (
        select * from levada.sealed where qualified = l.relation::regclass::text offset 0) s
      where l.pid = pg_backend_pid() and l.locktype = 'relation' and s.relation <> l.relation
        and (writable or exists (select from levada.written w where w.name = s.name)));
  end if;
  if broken or not levada.in_place() then
    raise lock_not_available using message =
      'a synced table or the database was dropped or replaced, so writes wait; levada status says what to run';
  end if;
end $$;

-- Every claim of a write id calls this. The seal is checked again at the commit, when the write has all its locks.
-- A rejection has none of the locks of the attempt that failed, so that check is of all tables.
create or replace function levada.check_seal(rejecting boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.expect_seal('none'), set_config('levada.rejecting', rejecting::text, true);
end $$;

create or replace function levada.check_seal_again() returns trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.expect_seal(case current_setting('levada.rejecting') when 'true' then 'all' else 'locked' end);
  return null;
end $$;
revoke all on function levada.check_seal_again from public;

do $$
begin
  if not exists (select from pg_trigger where (tgrelid, tgname) = ('levada.ledger'::regclass, 'sealed')) then
    create constraint trigger sealed after insert or update of last on levada.ledger initially deferred
      for each row when (current_setting('levada.rejecting', true) <> '') execute function levada.check_seal_again();
    alter table levada.ledger enable always trigger sealed;
  end if;
end $$;

-- An earlier release's installation is sealed as its epoch and its notes have it. One that was waiting for the end of a
-- restore gets no seal, and goes on waiting.
do $$
begin
  insert into levada.seal (place, ledger) select levada.place(), 'levada.ledger'::regclass from levada.meta m
  where version < 27 and to_jsonb(m)->>'restoring' is null on conflict do nothing;
  if found and to_regclass('levada.synced') is not null then
    insert into levada.sealed
    select s.* from levada.synced, levada.seal_of(note->'wanted', (note->'shape'->>'oid')::oid) s
    where s.name <> 'levada.ledger' and s.relation is not null on conflict do nothing;
  end if;
end $$;

