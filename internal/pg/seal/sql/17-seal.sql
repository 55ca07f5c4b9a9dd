-- The seal says which database, ledger and tables the clients' writes have gone to. A dump carries these numbers, and
-- makes objects that have others. Package seal has the rest.

drop function if exists levada.hold, levada.runs_dump, levada.notice_restore, levada.end_restore, levada.has_side_effects, levada.stayed_tables,
  levada.doubted_tables, levada.spare_doubted, levada.expect_spared, levada.rows_written;

-- Tells this database from any that is made from a dump of it.
create or replace function levada.place() returns text
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.refuse_earlier_tailer(delivering => false); -- every release asks for the place before it touches the slot
  return (select system_identifier || ' ' || oid from pg_control_system(), pg_database where datname = current_database());
end $$;

create table if not exists levada.seal (
  one    boolean primary key default true check (one),
  place  text not null,
  ledger oid not null,                   -- 0 if the backup had no fence, so that nothing vouches for its rows
  turn   bigint not null default 0,      -- changes whenever commits may have been lost though the ledger has stayed
  named  boolean not null default true,  -- levada.meta.database is final; until then the first node may give its own
  blind  boolean not null default false  -- it was installed over a backup, and levada resume has yet to close the tables without a list
);
alter table levada.seal drop if exists former, drop if exists moved, drop if exists doubt;
-- The generation changes when the tables and the ledger may be from different moments. An upgraded installation's is '0'.
alter table levada.seal add if not exists generation text not null default '0';
alter table levada.seal add if not exists first boolean not null default true; -- levada resume has started no generation
alter table levada.seal add if not exists paused boolean not null default false; -- writes wait for levada resume
alter table levada.seal add if not exists lost boolean not null default false; -- they wait until it has skipped ids; see levada.note_loss
alter table levada.seal add if not exists resumed_in bigint not null default 0; -- the lifetime of the server in which it last did

create table if not exists levada.sealed (
  name      text primary key,
  qualified text not null, -- as regclass prints it
  relation  oid not null,
  writable  boolean not null,
  replaced  boolean not null default false, -- its last note found another table in its place, and did not accept that
  doubted   boolean not null default false  -- it was accepted in another's place while a table that clients write was gone
);
do $$
begin
  if to_regclass('levada.sealed_replaced') is null then -- "if not exists" would lock the table
    create index sealed_replaced on levada.sealed (name) where replaced;
    create index sealed_relation on levada.sealed (relation);
  end if;
  if to_regclass('levada.sealed_pkey') is null then -- a restore over version 29 could not drop it, and so loaded its rows twice
    alter table levada.sealed replica identity full; -- for a publication of all tables
    delete from levada.sealed s using levada.sealed later where s.name = later.name and s.ctid < later.ctid;
    alter table levada.sealed add primary key (name), replica identity default;
  end if;
end $$;

-- The tables that a tailer has seen clients write. No rule says which those are for a mutator.
create table if not exists levada.written (name text primary key);

-- The row that seals a relation as the table that a configuration wants. A table that has left the configuration keeps
-- its note until the next epoch, and its row has no name.
create or replace function levada.seal_of(wanted jsonb, relation oid) returns levada.sealed
language sql stable set search_path = pg_catalog, pg_temp set quote_all_identifiers = off
return row(wanted->>'name', quote_ident((wanted->>'namespace')::name) || '.' || quote_ident((wanted->>'relation')::name), relation, exists (
  select from unnest('{write,insert,update,delete}'::text[]) verb, jsonb_extract_path(wanted, 'rules', verb) rule
  where case when jsonb_typeof(rule) = 'object' then rule - 'columns' <> '{}' else rule not in ('false', 'null') end),
  false, false)::levada.sealed;

-- Every write calls some of the functions below. To set the search path would cost as much as their work, so those that
-- set none rely on a caller that has only pg_catalog in it. A statement costs more to start than to run, so each check is one.
-- Those in SQL that return a set become part of the statement that calls them.

-- Names the ledger and its turn. Each write carries the number that its node knows, so a node writes nothing after a
-- levada resume until it has followed that.
create or replace function levada.ledger_number() returns bigint language plpgsql stable as $$
begin
  return coalesce(to_regclass('levada.ledger')::oid::bigint, 0) # coalesce((select turn from levada.seal), 0);
end $$;

-- A restore of only rows empties the tables and fills them again, and the seal that it brings back still fits. So to empty
-- the seal leaves a comment in the catalog, which such a restore does not touch.
create or replace function levada.mark_emptied() returns trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
  comment on table levada.seal is 'emptied';
  return null;
end $$;
revoke all on function levada.mark_emptied from public;

-- A session never changes its database, so the planner may look this up once.
create or replace function levada.this_database() returns text language plpgsql immutable as $$
begin
  return (select oid from pg_catalog.pg_database where datname = current_database());
end $$;

-- The seal beside the catalog. This leaves out the system id, which is read from a file. Another server has another history, in
-- which no node writes until it has compared the whole seal.
create or replace function levada.seal_now(out has_ledger boolean, out in_place boolean, out unbroken boolean, out paused boolean)
returns setof record language sql stable as $$
  select has_ledger, has_ledger and here, has_ledger and here and (select min(name) from levada.sealed where replaced) is null,
    paused or lost or xmax <> '0' and currtid2('levada.seal', ctid) <> ctid
  from levada.seal, lateral (select split_part(place, ' ', 2) = levada.this_database() as here,
    ledger is not distinct from to_regclass('levada.ledger') and not exists (select from pg_description
      where (objoid, classoid, description) = ('levada.seal'::regclass, 'pg_class'::regclass, 'emptied')) as has_ledger) compared
$$;

create or replace function levada.is_ledger(sealed oid) returns boolean language plpgsql stable as $$
begin
  return sealed is not distinct from to_regclass('levada.ledger') and exists (select from levada.seal_now() where has_ledger);
end $$;

create or replace function levada.in_place() returns boolean language plpgsql stable as $$
begin
  return exists (select from levada.seal_now() where in_place);
end $$;

-- Whether a relation is there and is a table, whatever the caller's snapshot. A migration that renames a table may leave
-- a view in its place, and no restore does.
create or replace function levada.is_table(relation oid) returns boolean language sql stable
return coalesce((pg_identify_object('pg_class'::regclass, relation, 0)).type = 'table', false);

-- The tables that clients write, and that are gone or have been replaced. A regclass takes no lock, and ignores the
-- caller's snapshot. To print one is quicker than to look one up, so that comes first.
create or replace function levada.unsealed_here(out name text, out replaced boolean) returns setof record language sql stable as $$
  select s.name, s.replaced or levada.is_table(to_regclass(qualified)) from levada.sealed s
  where s.replaced or relation::regclass::text <> qualified
    and (writable or exists (select from levada.written w where w.name = s.name))
$$;

-- The same, with the settings that it needs.
create or replace function levada.unsealed(out name text, out replaced boolean) returns setof record
language plpgsql set search_path = pg_catalog, pg_temp set quote_all_identifiers = off set jit = off as $$
begin
  return query select * from levada.unsealed_here();
end $$;

-- Every partition that a sealed table has had since the last levada resume.
create table if not exists levada.sealed_part (name text, place text, relation oid not null, primary key (name, place));

-- A table's partitions. The place of each is its name and its bounds. ATTACH PARTITION writes every column
-- again in the step that links it to its parent. PARTITION OF writes them in earlier steps. If later transactions have
-- altered every column, the partition may have been attached, and counts as such.
create or replace function levada.parts(root oid) returns table (place text, relation oid, attached boolean)
language plpgsql stable set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
begin
  return query with recursive below(id) as (
    select root union all select unnest(array(select inhrelid from pg_inherits where inhparent = id)) from below)
  select encode(sha256(convert_to(concat_ws(' ', (select nspname from pg_namespace n where n.oid = relnamespace), relname,
      regexp_replace(relpartbound::text, ':location -?[0-9]+', '', 'g')), getdatabaseencoding())), 'hex'), c.oid,
    (select bool_or(a.cmin = i.cmin) filter (where a.xmin = i.xmin) is not false
      from pg_inherits i, pg_attribute a where (inhrelid, attrelid) = (c.oid, c.oid) and attnum > 0)
  from pg_class c where c.oid = any (array(table below)) and relispartition;
end $$;

-- Whether a written table's dropped partition has been attached again as another object, which is how a dump brings it back.
create or replace function levada.has_restored_part(sealed record) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return exists (
      select from levada.parts(sealed.relation) now join levada.sealed_part was on (was.name, was.place) = (sealed.name, now.place)
      where attached and now.relation <> was.relation and not levada.is_table(was.relation))
    and (sealed.writable or exists (select from levada.written where name = sealed.name));
end $$;

-- Seals a table's partitions, unless it has such a one. Both steps have one snapshot, since a restore may commit between two.
-- "sealed" is a row of that table. To declare it so would keep an earlier release's dump from dropping the table.
drop function if exists levada.seal_parts(levada.sealed);
create or replace function levada.seal_parts(sealed record) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  accepted boolean;
begin
  if (select relkind from pg_class where oid = sealed.relation) <> 'p' then
    return true;
  end if;
  with verdict as materialized (select not levada.has_restored_part(sealed) as accepts),
  added as (
    insert into levada.sealed_part
    select sealed.name, place, relation from levada.parts(sealed.relation) where (table verdict)
    except select * from levada.sealed_part where name = sealed.name
    on conflict (name, place) do update set relation = excluded.relation)
  select accepts into accepted from verdict;
  return accepted;
end $$;

create or replace function levada.lists_columns(wanted jsonb) returns boolean language sql immutable
return jsonb_typeof(wanted->'columns') is not distinct from 'array';

-- Keeps levada.sealed in step with a table's next note, and says whether the table is closed until the operator's word.
--
-- A table that clients do not write follows those that they do: while one of those is gone it is awaited, and once one has
-- been replaced it is closed. A restore makes every table before any key, so one that it made early is noted again in time.
create or replace function levada.keep_sealed(of_name text, wanted jsonb, present oid) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  was levada.sealed;
  becomes levada.sealed;
  gone constant boolean := not levada.is_table(present);
  closed boolean := false;
begin
  if of_name = 'levada.ledger' or wanted->>'name' is null then
    delete from levada.sealed where name = of_name;
    delete from levada.sealed_part where name = of_name;
    return false;
  end if;
  becomes := levada.seal_of(wanted, present);
  select * into was from levada.sealed where name = of_name;
  if not found then
    insert into levada.sealed select becomes.* where not gone;
    perform levada.seal_parts(becomes) where not gone;
    return false;
  elsif present is distinct from was.relation or was.doubted then
    select count(*) > 0, coalesce(bool_or(replaced or gone), false) into becomes.doubted, closed from levada.unsealed()
    where name <> of_name or present is distinct from was.relation;
    closed := closed or not levada.in_place();
    becomes.replaced := closed and not gone;
    if closed or gone then
      becomes.relation := was.relation;
      becomes.doubted := was.doubted;
    end if;
  end if;
  if not closed and not gone and not levada.seal_parts(becomes) then
    select true, true into closed, becomes.replaced;
  end if;
  if becomes <> was then
    update levada.sealed set (relation, writable, replaced, doubted) =
      (becomes.relation, becomes.writable, becomes.replaced, becomes.doubted) where name = of_name;
  end if;
  return closed or not levada.lists_columns(wanted) and exists (select from levada.synced where name = of_name and note->'blind' = 'true');
end $$;

-- Nodes and backends take this error for a passing one.
create or replace function levada.wait_for_operator() returns void language plpgsql as $$
begin
  raise lock_not_available using message =
    'a synced table or the database was dropped or replaced, so writes wait; levada status says what to run';
end $$;

-- A restore in place drops every key, and only then the defaults, the partitions and the tables. It makes the keys last.
create or replace function levada.expect_key(relation regclass) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if not exists (select from pg_index where indrelid = relation and indisunique) and levada.is_table(relation) then
    raise lock_not_available using message = format('the synced table %s has no key, as during a restore, so the write waits', relation);
  end if;
end $$;

-- This goes by the notes, so its cost does not grow with the number of tables.
create or replace function levada.expect_unbroken() returns void language plpgsql as $$
begin
  if not exists (select from levada.seal_now() where unbroken) then
    perform levada.wait_for_operator();
  end if;
end $$;

-- Every claim of a write id calls this. Whoever changes the seal also waits for the ledger's lock, so a write either ends first
-- or sees the change. Its snapshot may be older than that. So currtid2 says whether the row has a later version, and the
-- write then runs again.
create or replace function levada.expect_seal() returns void language plpgsql as $$
begin
  lock levada.ledger in row exclusive mode;
  if not exists (select from levada.seal_now() where unbroken and not paused) then
    perform levada.expect_unbroken();
    raise lock_not_available using message = 'writes wait for levada resume, after a pause or a loss of commits, or did a moment ago';
  end if;
end $$;

-- A note can come late, so a write also looks at the catalog. A row operation does so for each table that it has locked.
-- A true answer holds until that table is altered, so this claims to be immutable, and a prepared statement asks only then.
create or replace function levada.is_sealed(locked regclass) returns boolean
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
  perform levada.expect_key(locked);
  return exists (select from levada.sealed where relation = locked and to_regclass(qualified) = locked);
end $$;

create or replace function levada.expect_sealed(locked regclass) returns void language plpgsql as $$
begin
  if not levada.is_sealed(locked) then
    perform levada.expect_tables(may_be_gone => true);
  end if;
end $$;

-- Nothing says which tables a mutator has used, or which a rejection rests on. So those look at every table.
create or replace function levada.expect_tables(may_be_gone boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp set quote_all_identifiers = off set jit = off
  set plan_cache_mode = force_generic_plan as $$
begin
  perform levada.wait_for_operator() from levada.unsealed_here() where replaced or not may_be_gone;
end $$;

-- For a write that the app has refused. It fails unless every table that is there is whole, and names those that are gone.
create or replace function levada.gone_tables() returns text language plpgsql as $$
begin
  perform levada.expect_key(relation) from levada.sealed
  where not exists (select from pg_index where indrelid = relation and indisunique);
  return (select coalesce(string_agg(name, ', ' order by name), '') from levada.unsealed());
end $$;

-- A row here fires levada.check_mutator as the ledger's does, and is deleted at once.
create unlogged table if not exists levada.committing (probe boolean not null);
alter table levada.committing drop if exists spared, drop if exists watch, drop if exists behind;

drop function if exists levada.fire_check, levada.queue_check;

-- A mutator is checked when it has all its locks: at its commit, and after the app's deferred triggers. So this trigger queues
-- itself again, until no command has written since it last did. Only such a command can have queued another behind it.
-- SET CONSTRAINTS can fire it before the commit. Only then does the next one fire at once too, and it is deferred again.
--
-- The setting has the command that last queued it, or 'queueing', 'early' or 'checked'.
create or replace function levada.check_mutator() returns trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$
declare
  before text := current_setting('levada.check', true);
  queued text;
  place tid;
begin
  if before = 'checked' or before <> '' and tg_table_name = 'ledger' then
    return null;
  elsif before = 'queueing' then
    queued := set_config('levada.check', 'early', true);
    return null;
  end if;
  loop
    queued := set_config('levada.check', 'queueing', true);
    insert into levada.committing values (true) returning ctid, cmin into place, queued;
    delete from levada.committing where ctid = place; -- a search would conflict with other SERIALIZABLE mutators
    exit when current_setting('levada.check') = 'queueing';
    set constraints levada.sealed deferred;
    before := null;
  end loop;
  if (queued::bigint - 2)::text = before then -- the insert and the delete are a command each
    queued := concat(levada.expect_tables(may_be_gone => true), levada.expect_answers(), 'checked');
  end if;
  queued := set_config('levada.check', queued, true);
  return null;
end $$;
revoke all on function levada.check_mutator from public;

do $$
begin
  if not exists (select from pg_trigger where (tgrelid, tgname) = ('levada.ledger'::regclass, 'sealed')) then
    create constraint trigger sealed after insert or update of last on levada.ledger initially deferred
      for each row when (current_setting('levada.mutating', true) = 'on') execute function levada.check_mutator();
    alter table levada.ledger enable always trigger sealed;
  end if;
  if not exists (select from pg_trigger where (tgrelid, tgname) = ('levada.committing'::regclass, 'sealed')) then
    create constraint trigger sealed after insert on levada.committing initially deferred
      for each row execute function levada.check_mutator();
    alter table levada.committing enable always trigger sealed;
  end if;
  if not exists (select from pg_trigger where (tgrelid, tgname) = ('levada.seal'::regclass, 'emptied')) then
    create trigger emptied after delete or truncate on levada.seal execute function levada.mark_emptied();
    alter table levada.seal enable always trigger emptied;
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

-- levada resume sets this if it upgrades a backup, which has no fence. Any that is here has stayed from before the restore.
update levada.seal set ledger = 0 where current_setting('levada.upgrades_backup', true) = 'true';

select levada.seal_parts(s) from levada.sealed s;

