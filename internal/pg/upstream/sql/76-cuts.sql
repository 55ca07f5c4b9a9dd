-- A device may have queued a write to row 7, which a restore has lost, and a new row may have got that id. So the database
-- keeps its cuts: the places at which its past may have parted from what devices have seen. For each it knows the highest
-- ids that came through. Any higher id, in a write that was made beyond the cut, may mean another row.
--
-- A device names what it has seen by a run of the server (its history), the latest cut that its node knew, and a version.

-- Each run of the server ends in a cut, since files may be restored before the next. So does each restore of a dump.
create table if not exists levada.cut (
  at      bigint primary key, -- when the row was made, in microseconds; it only rises
  history bigint unique,      -- the run, or null if the cut is behind all that was seen before it
  upto    bigint,             -- this database has the run's commits so far; null while the run lasts
  horizon xid not null,       -- the rows of earlier transactions came through the cut
  given   jsonb not null default '{}' -- the highest ids that nodes saw beyond it, by "TABLE COLUMN"
);

-- The highest id of a column that came through a cut. Either pair finds the column, which may since have been renamed or restored.
create table if not exists levada.kept (
  cut bigint, name text, attname text, relation oid not null, attnum smallint not null,
  highest numeric not null,
  horizon xid, -- the table's own, in place of the cut's
  primary key (cut, name, attname)
);

create or replace function levada.add_cut(history bigint, horizon xid = null) returns bigint
language sql set search_path = pg_catalog, pg_temp as $$
  insert into levada.cut (at, history, horizon)
  select greatest(extract(epoch from clock_timestamp()) * 1e6, max(at) + 1), $1, coalesce($2, pg_current_xact_id()::xid) from levada.cut
  on conflict (history) do nothing returning at
$$;

create or replace function levada.next_xid(x xid) returns xid language sql immutable
return greatest((x::text::bigint + 1) % (2 ^ 32)::bigint, 3)::text::xid;

-- A position and a transaction of the latest run in which a tailer has delivered rows. Unlike levada.delivered, they are in
-- every backup of Postgres's files and on every standby. Sequences leave no dead rows.
create sequence if not exists levada.witnessed_position minvalue 0;
create sequence if not exists levada.witnessed_xid minvalue 0;

-- Records that all commits so far are this run's, and returns a position that none of them is past.
create or replace function levada.witness() returns bigint
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  reached constant bigint := pg_current_wal_insert_lsn() - '0/0';
begin
  perform setval('levada.witnessed_xid', pg_current_xact_id()::text::bigint);
  return setval('levada.witnessed_position', reached);
end $$;

-- The horizon behind the latest transaction that is known to be from before a loss of commits, if no client has written since.
create or replace function levada.last_witness(known xid) returns xid
language sql stable set search_path = pg_catalog, pg_temp as $$
  select levada.next_xid(x) from (
    select known union all select xmin from levada.mark union all select xmin from levada.ledger
    union all select last_value::text::xid8::xid from levada.witnessed_xid where is_called) witnesses(x)
  where age(x) > 0 order by age(x) limit 1
$$;

-- Ends the last run's row, and makes this one's. Postgres does not tell whether it has run in between, perhaps on restored
-- files and with the app inserting. So the last run reaches only as far as Levada has witnessed it.
create or replace function levada.begin_run(now bigint) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if exists (select from levada.cut where history = now) or levada.add_cut(now) is null then
    return;
  end if;
  update levada.cut c set
    upto = greatest((select last_value from levada.witnessed_position), (select last_value from levada.delivered),
      (select max(position) from levada.mark)),
    horizon = coalesce(levada.last_witness(horizon), horizon)
  where history <> now and upto is null;
end $$;

-- The run whose end decides on what was seen in a history. One that this database lacks began after its backup was taken.
create or replace function levada.run_of(seen_in bigint, known bigint) returns levada.cut
language sql stable set search_path = pg_catalog, pg_temp as $$
  select * from levada.cut where history = seen_in or upto is not null and at <= greatest(seen_in, known)
  order by history = seen_in desc, at desc limit 1
$$;

-- The cuts that lie between this database and the versions after "past".
create or replace function levada.cuts_since(seen_in bigint, known bigint) returns table (cut bigint, past bigint)
language sql stable set search_path = pg_catalog, pg_temp as $$
  select at, -1 from levada.cut where history is null and at > known
  union all select at, case when history = seen_in or upto = x'7fffffffffffffff'::bigint then upto else -1 end
  from levada.run_of(seen_in, known) where upto is not null
$$;

-- Runs a query of one value on one of the app's tables, whose indexes may need the app's search path.
create or replace function levada.ask_table(relation oid, query text) returns text
language plpgsql set search_path = pg_catalog, pg_temp set row_security = off set enable_seqscan = on set jit = off as $$
declare
  answer text;
begin
  begin
    execute query into answer;
  exception when syntax_error_or_access_rule_violation then
    perform set_config('search_path', levada.trusted_path(relation), true);
    execute query into answer;
  end;
  raise no_data_found; -- which gives back the table's locks, since thousands of tables may follow
exception when no_data_found then
  return answer;
end $$;

-- A test of whether a row is from before a transaction. Any row is from before null.
create or replace function levada.older_sql(horizon xid) returns text language sql immutable
return coalesce('pg_catalog.age(xmin) > pg_catalog.age(''' || horizon::text || '''::pg_catalog.xid)', 'true');

-- The highest id that a sequence may have given to such a row, or null. "n" is a row of levada.numbered.
create or replace function levada.highest_before(n record, horizon xid) returns numeric
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return n.way * levada.ask_table(n.relation, format('select %I from %s where %1$I %3$s and %4$s order by 1 %5$s limit 1',
    n.attname, n.relation::regclass,
    case when n.cycles then 'is not null' else concat(case n.way when 1 then '<= ' else '>= ' end, n.way * levada.drawn(n.sequence)) end,
    levada.older_sql(horizon), case n.way when 1 then 'desc' end))::numeric;
end $$;

create or replace function levada.highest_kept(of_cut bigint, n record) returns numeric
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  found_id numeric := coalesce(
    (select highest from levada.kept k where (cut, k.name, k.attname) = (of_cut, n.name, n.attname)),
    (select min(highest) from levada.kept k where (cut, k.relation, k.attnum) = (of_cut, n.relation, n.attnum)));
begin
  if found_id is null then
    found_id := coalesce(levada.highest_before(n, (select horizon from levada.cut where at = of_cut)), '-infinity');
    insert into levada.kept values (of_cut, n.name, n.attname, n.relation, n.attnum, found_id) on conflict do nothing;
  end if;
  return found_id;
end $$;

-- A row that is updated no longer shows that it came through a cut, so a node calls this before it takes writes.
create or replace function levada.note_kept() returns void
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = '100ms' as $$
declare
  last constant bigint := (select max(at) from levada.cut where upto < x'7fffffffffffffff'::bigint);
  n record;
begin
  for n in select * from levada.numbered() where identifies and last is not null order by name, attname loop
    begin
      perform levada.highest_kept(last, n);
    exception when lock_not_available or syntax_error_or_access_rule_violation then
      null; -- the first write that needs it waits for it
    end;
  end loop;
end $$;

-- The cut of a dump's restore, which has replaced all but some tables. A dump makes a table's key after its rows, so any
-- later row is the app's. A dump has no positions, so this cut stands for the end of the run in which it was made.
create or replace function levada.cut_by_dump(now bigint, stayed oid[]) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  made constant bigint := levada.add_cut(null);
begin
  update levada.cut set upto = x'7fffffffffffffff'::bigint where history <> now and upto is null;
  perform levada.witness(); -- the dump's may be of another server
  insert into levada.kept
  select made, name, attname, relation, attnum,
    coalesce(restored, case when sequence is null or cycles then levada.highest_before(n, null) else levada.drawn(sequence) end, '-infinity'),
    case when restored is not null then keyed end
  from levada.numbered() n left join lateral (
    select levada.next_xid(xmin) from pg_index
    where indrelid = any (n.relation || array(select p.relation from levada.parts(n.relation) p)) and indisunique
      and n.relation <> all (stayed) order by age(xmin) limit 1) key(keyed) on true,
    lateral (select case when identifies and keyed is not null then levada.highest_before(n, keyed) end offset 0) rows(restored)
  where identifies on conflict do nothing;
end $$;

-- Those of some ids that may not have come through some cuts. Once a sequence has gone round, only a row's age can tell.
create or replace function levada.doubt_ids(cuts bigint[], n record, ids bigint[]) returns setof bigint
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  highest constant numeric := (select min(levada.highest_kept(cut, n)) from unnest(cuts) cut);
  older text;
begin
  if n.cycles and levada.drawn(n.sequence) < highest then
    select string_agg(levada.older_sql(coalesce(k.horizon, c.horizon)), ' and ') into older
    from levada.cut c left join levada.kept k on (k.cut, k.relation, k.attnum) = (at, n.relation, n.attnum) where at = any (cuts);
  end if;
  return query select id from unnest(ids) id where n.way * id::numeric > highest or case when older is not null then
    levada.ask_table(n.relation, format('select 1 from %s where %I = %s and %s', n.relation::regclass, n.attname, id, older)) is null end;
end $$;

-- A text that changes when the rows with an id are changed or locked, as by a foreign key. It is null if there are none.
create or replace function levada.trace_rows(relation oid, attname text, id bigint) returns text
language sql set search_path = pg_catalog, pg_temp
return levada.ask_table(relation, format(
  'select pg_catalog.string_agg(pg_catalog.concat(tableoid, ctid, xmax), '' '' order by tableoid, ctid) from %s where %I = %s',
  relation::regclass, attname, id));

-- Whether row operations may name a lost row, by its own column or through foreign keys. write.namedRow describes each name.
create or replace function levada.names_lost_row(cuts bigint[], names jsonb) returns boolean
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  with recursive named(relation, attnum, id, own, may_be_new) as (
    select relation, attnum, id, own, may_be_new
    from jsonb_to_recordset(names) given(name text, attname name, id bigint, own boolean, may_be_new boolean)
    join levada.sealed using (name) join pg_attribute a on (attrelid, a.attname) = (relation, given.attname)
    union select confrelid, confkey[array_position(conkey, attnum)], id, true, may_be_new
    from named join pg_constraint on (conrelid, contype) = (relation, 'f') and attnum = any (conkey)),
  numbers as materialized (
    select n.*, id, may_be_new from named join levada.numbered() n using (relation, attnum) where own and identifies)
  select exists (select from numbers n, levada.doubt_ids(cuts, n, array[id]) doubted
    where cycles or way * doubted::numeric <= levada.drawn(sequence)
      or not may_be_new and doubted < 2 ^ 40 and levada.trace_rows(relation, attname, doubted) is null)
$$;

-- Nothing says which of a mutator's numbers are ids. These are the ones that could be a lost row's.
create or replace function levada.doubt_numbers(cuts bigint[], numbers bigint[]) returns bigint[]
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  select array(select distinct id from (select * from levada.numbered() where identifies offset 0) n, levada.doubt_ids(cuts, n, numbers) id
    where id < 2 ^ 40 or way * id::numeric <= levada.drawn(sequence))
$$;

-- The rows that those numbers now mean, each with its trace. "twice" is false if the id is above all that a
-- node saw beyond the cuts. The mutator may then read the row's table, which is how most numbers that are no ids get through.
create or replace function levada.suspects(cuts bigint[], numbers bigint[]) returns jsonb
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  select coalesce(jsonb_object_agg(concat_ws(' ', relation, attnum, id), jsonb_build_object(
    'relation', relation, 'trace', levada.trace_rows(relation, attname, id), 'twice', exists (
      select from levada.cut where at = any (cuts) and (way * id::numeric > (given->(name || ' ' || attname))::numeric) is not true))), '{}')
  from (select * from levada.numbered() where identifies offset 0) n, levada.doubt_ids(cuts, n, numbers) id
  where cycles or way * id::numeric <= levada.drawn(sequence)
$$;

-- How often the connection has searched the tables in which a suspect's id may have been given twice.
create or replace function levada.searches(suspects jsonb) returns numeric
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  with roots(id) as (select (value->>'relation')::oid from jsonb_each(suspects) where (value->'twice')::boolean and value->'trace' <> 'null'),
  tables(id) as (table roots union select relation from roots, levada.parts(id))
  select coalesce(sum(pg_stat_get_xact_numscans(id)), 0)
  from (table tables union select indexrelid from tables join pg_index on indrelid = id) searched
$$;

-- Whether a row that this transaction sees was written by it, or by one of its subtransactions.
create or replace function levada.is_own(writer xid) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return pg_xact_status((pg_current_xact_id()::text::bigint - age(writer))::text::xid8) = 'in progress';
exception when invalid_parameter_value then -- a frozen row can seem to be from the future
  return false;
end $$;

-- Where the rows that this transaction has written have one of some numbers: as a value, as a whole text, or in an array or
-- JSON. It leaves out foreign keys and the rows' own ids. A table that this role may not read may have any, in a null column.
-- "among" is null, or lists the only columns to look at, each as "RELATION COLUMN".
create or replace function levada.stored(numbers bigint[], among text[] = null) returns table (relation oid, attname name, id bigint)
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  written oid;
  cells text;
begin
  for written in select c.oid from pg_locks l join pg_class c on c.oid = l.relation
    where pid = pg_backend_pid() and mode = 'RowExclusiveLock' and relkind = 'r' and relpersistence <> 't'
      and relnamespace not in ('levada'::regnamespace, 'pg_catalog'::regnamespace) and numbers <> '{}'
  loop
    relation := coalesce(pg_partition_root(written), written);
    select string_agg(format('(%L, pg_catalog.to_jsonb(t.%1$I))', a.attname), ', ') into cells from pg_attribute a
    where attrelid = stored.relation and attnum > 0 and not attisdropped and (attrelid || ' ' || a.attname = any (among)) is not false
      and not exists (select from pg_constraint where (conrelid, contype) = (attrelid, 'f') and attnum = any (conkey))
      and not exists (select from pg_depend join pg_sequence on (classid, objid) = ('pg_class'::regclass, seqrelid)
        where (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum))
      and (attrelid, attnum) not in (select n.relation, n.attnum from levada.numbered() n);
    continue when cells is null;
    begin
      return query select stored.relation, f.attname, f.id from json_to_recordset(levada.ask_table(written, format(
        $sql$ select pg_catalog.json_agg(f) from (
          select distinct cell.attname, number.id
          from (select * from only %s where pg_catalog.age(xmin) <= 0 and levada.is_own(xmin) offset 0) t,
            lateral (values %s) cell(attname, value), pg_catalog.jsonb_path_query(cell.value, 'strict $.**') part(value)
          join pg_catalog.unnest(%L::bigint[]) number(id)
            on part.value in (pg_catalog.to_jsonb(number.id), pg_catalog.to_jsonb(number.id::pg_catalog.text))) f $sql$,
        written::regclass, cells, numbers))::json) f(attname name, id bigint);
    exception when insufficient_privilege then
      return query select stored.relation, null::name, unnest(numbers);
    end;
  end loop;
end $$;

-- Whether this transaction has stored a lost row's id outside a foreign key. A declared join, given as [table, column, other
-- table, other column], says what a column's numbers mean. Any other column may hold ids, but only those count that a new row has.
create or replace function levada.stores_lost_id(cuts bigint[], numbers bigint[], reused bigint[], joins jsonb) returns boolean
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  with joined as (select relation || ' ' || (j->>1) place, j from jsonb_array_elements(joins) j join levada.sealed on name = j->>0),
  found as (
    select id, j from levada.stored(numbers, case when reused = '{}' then array(select place from joined) end)
    left join joined on place = relation || ' ' || attname::text collate "default")
  select exists (select from found where j is null and id = any (reused)) or levada.names_lost_row(cuts, (
    select jsonb_agg(jsonb_build_object('name', j->2, 'attname', j->3, 'id', id, 'own', true, 'may_be_new', false))
    from found where j is not null))
$$;

-- Begins a mutator that was made beyond some cuts. levada.expect_suspects_unused ends it.
drop function if exists levada.watch_suspects(bigint[], bigint[]);
create or replace function levada.watch_suspects(cuts bigint[], numbers bigint[], joins jsonb = null) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  suspects constant jsonb := levada.suspects(cuts, numbers);
begin
  perform set_config('levada.watch', jsonb_build_object('cuts', cuts::text, 'numbers', numbers::text, 'joins', coalesce(joins, '[]'),
    'suspects', suspects, 'searches', levada.searches(suspects))::text, true);
end $$;

create or replace function levada.expect_suspects_unused(watch jsonb) returns void
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
declare
  searched constant boolean := levada.searches(watch->'suspects') <> (watch->'searches')::numeric;
  cuts constant bigint[] := watch->>'cuts';
  numbers constant bigint[] := watch->>'numbers';
  now constant jsonb := levada.suspects(cuts, numbers);
  used constant boolean := searched
    or exists (select from jsonb_each(watch->'suspects') where value->'trace' is distinct from now->key->'trace');
  reused constant bigint[] := array(select split_part(key, ' ', 3) from jsonb_each(watch->'suspects')
    where (value->'twice')::boolean and value->'trace' <> 'null');
begin
  if not used and exists (select from jsonb_each(now) where value->'trace' <> 'null' and not watch->'suspects' ? key) then
    raise lock_not_available using message = 'one of the write''s numbers has just become an id, so it is tried again';
  elsif used or levada.stores_lost_id(cuts, numbers, reused, watch->'joins') then
    raise integrity_constraint_violation using constraint = 'levada_row_lost_in_restore',
      message = 'the write was made before a restore, and uses an id that may now be another row''s';
  end if;
  perform set_config('levada.watch', '', true);
end $$;

-- An earlier release has only its marks to show its last run.
insert into levada.cut (at, history, horizon)
select history, history, xmin from levada.mark where not exists (table levada.cut) order by position desc limit 1;

