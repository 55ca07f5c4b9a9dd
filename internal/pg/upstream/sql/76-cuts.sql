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
-- Unless this is null, ids up to here may have come through too, and levada.highest_kept has yet to look at the rows.
alter table levada.kept add if not exists perhaps numeric;

-- The highest id of each column that nodes have been given. Every backup and every standby has this table as it then was,
-- so it knows its own ids, whatever the app does to the rows and the sequences after a restore.
create table if not exists levada.reached (
  name text, attname text, relation oid not null, attnum smallint not null,
  highest numeric not null, -- of those that its sequence had given out
  perhaps numeric not null, -- with those that the app chose, and may since have set the sequence past
  primary key (name, attname)
);
-- A dump from before this table was made, if restored in place, leaves the later ids here.
delete from levada.reached using levada.meta where version < 30;

create or replace function levada.keep_reached(of_cut bigint) returns void
language sql set search_path = pg_catalog, pg_temp as $$
  insert into levada.kept select of_cut, name, attname, relation, attnum, highest, null, perhaps from levada.reached on conflict do nothing
$$;

-- Takes what a tailer has delivered, as {table: {column: {Low, High}}}, or null for all that the synced tables have.
-- No tailer sees the rows of an unsynced table that those refer to, so its record is a sample of its sequence, and only a lower bound.
-- "sample" asks for that of all such tables, and not only of those that the delivered rows may refer to.
create or replace function levada.witness(ids jsonb, sample boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = 0 set jit = off as $$
declare
  n record;
  was levada.reached;
  drawn numeric;
  seen numeric;
  anew boolean;
begin
  delete from levada.reached where ids is null;
  for n in
    with recursive referred(id) as (
      select relation from levada.sealed where sample or ids ? name
      union select confrelid from referred join pg_constraint on (conrelid, contype, conparentid) = (id, 'f', 0)
      where confrelid not in (select relation from levada.sealed)),
    tables as (
      select coalesce(name, id::regclass::text) name, id relation from referred left join levada.sealed on relation = id
      where (ids ? name) is not false)
    select numbered.*, numbered.relation in (select relation from levada.sealed) synced
    from (select array_agg(name) names, array_agg(relation) relations from tables) listed, levada.numbered_in(names, relations) numbered
    where identifies and not cycles
  loop
    select * into was from levada.reached r where (r.name, r.attname) = (n.name, n.attname);
    seen := n.way * (ids->n.name->n.attname->case n.way when 1 then 'High' else 'Low' end)::numeric;
    begin
      set local lock_timeout = '20ms';
      drawn := levada.drawn(n.sequence);
      -- A delivered id may be an old row's, so it only raises a record that is exact and whose sequence has not been set back.
      anew := (drawn >= was.highest and was.perhaps < 'infinity') is not true;
      if anew and n.synced and levada.has_ordered_ids(n) then
        seen := coalesce(n.way * levada.ask_table(n.relation, format('select pg_catalog.%s(%I) from %s',
          case n.way when 1 then 'max' else 'min' end, n.attname, n.relation::regclass))::numeric, '-infinity');
      elsif (anew or seen is null) and has_sequence_privilege(n.sequence, 'select, usage') then
        seen := greatest(seen, drawn);
      end if;
      set local lock_timeout = 0;
    exception when others then -- a migration has the table, or has just changed it
      drawn := coalesce(was.highest, '-infinity');
      seen := coalesce(seen, 'infinity');
    end;
    continue when seen is null or drawn is null;
    if drawn >= was.highest then -- or the sequence has been set back
      drawn := greatest(was.highest, least(seen, drawn));
      seen := greatest(seen, nullif(was.perhaps, 'infinity'));
    else
      drawn := least(seen, drawn);
    end if;
    seen := case when n.synced then seen else 'infinity' end;
    continue when (was.relation, was.highest, was.perhaps) = (n.relation, drawn, seen);
    insert into levada.reached values (n.name, n.attname, n.relation, n.attnum, drawn, seen)
    on conflict (name, attname) do update
    set (relation, attnum, highest, perhaps) = (excluded.relation, excluded.attnum, excluded.highest, excluded.perhaps);
  end loop;
end $$;

create or replace function levada.add_cut(history bigint, horizon xid = null) returns bigint
language sql set search_path = pg_catalog, pg_temp as $$
  insert into levada.cut (at, history, horizon)
  select greatest(extract(epoch from clock_timestamp()) * 1e6, max(at) + 1), $1, coalesce($2, pg_current_xact_id()::xid) from levada.cut
  on conflict (history) do nothing returning at
$$;

create or replace function levada.next_xid(x xid) returns xid language sql immutable
return greatest((x::text::bigint + 1) % (2 ^ 32)::bigint, 3)::text::xid;

-- The horizon behind the latest transaction that is known to be from before a loss of commits, if no client has written since.
create or replace function levada.last_witness(known xid) returns xid
language sql stable set search_path = pg_catalog, pg_temp as $$
  select levada.next_xid(x) from (
    select known union all select xmin from levada.mark union all select xmin from levada.ledger
    union all select xmin from levada.reached) witnesses(x)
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
  perform levada.keep_reached(at) from levada.cut where history <> now and upto is null;
  update levada.cut c set
    upto = greatest(0, (select last_value from levada.delivered), (select max(position) from levada.mark)),
    horizon = coalesce(levada.last_witness(horizon), horizon)
  where history <> now and upto is null;
end $$;

-- The run whose end decides on what was seen in a history. One that this database lacks began after its backup was taken,
-- or is that of a standby, which may have started before any run was recorded.
create or replace function levada.run_of(seen_in bigint, known bigint) returns levada.cut
language sql stable set search_path = pg_catalog, pg_temp as $$
  select * from levada.cut where history = seen_in or upto is not null
    and at <= greatest(seen_in, known, (select min(at) from levada.cut where history is not null))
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

create or replace function levada.is_text(relation oid, attname text) returns boolean
language sql stable set search_path = pg_catalog, pg_temp as $$
  select typcategory = 'S' from pg_attribute a join pg_type t on t.oid = atttypid where (attrelid, a.attname) = ($1, $2::name)
$$;

-- Whether an index finds a column's highest id. "n" is a row of levada.numbered.
create or replace function levada.has_ordered_ids(n record) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return not levada.is_text(n.relation, n.attname)
    and exists (select from pg_index where indrelid = n.relation and indisunique and indkey[0] = n.attnum);
end $$;

-- The numbers in a text. Two have the same place if they stand alike in texts that differ only in their numbers.
create or replace function levada.numbers_in(spelling text) returns table (number numeric, place text) language sql immutable
begin atomic
  select digits[1]::numeric, nth::text || ' ' || regexp_replace(spelling collate "C", '[0-9]+', '0', 'g')
  from regexp_matches(spelling collate "C", '[0-9]+', 'g') with ordinality found(digits, nth);
end;

-- A query for the numbers in a text that may be a column's ids. A sequence gives each row another, so one that varies less
-- among the column's rows, as a year does, is no id. That holds for any sample of the rows.
create or replace function levada.ids_in_sql(relation oid, attname text, spelling_sql text) returns text
language sql set search_path = pg_catalog, pg_temp as $$
  select format('select levada_found.number from levada.numbers_in(%s::pg_catalog.text) levada_found where levada_found.place <> all (%L)',
    spelling_sql, levada.ask_table(relation, format($sql$ select array(select place from (
        select place, pg_catalog.rank() over (
          partition by pg_catalog.substring(place, ' .*') order by pg_catalog.count(distinct number) desc)
        from (select %I::pg_catalog.text collate pg_catalog."C" from %s limit 200) sample(spelling), levada.numbers_in(spelling)
        group by place) ranked where rank > 1) $sql$, attname, relation::regclass)))
$$;

-- The highest id that a sequence may have given to a row from before a transaction, or null if none is above "known".
drop function if exists levada.highest_before(record, xid);
create or replace function levada.highest_before(n record, horizon xid, known numeric) returns numeric
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if levada.is_text(n.relation, n.attname) then
    return levada.ask_table(n.relation, format('select pg_catalog.max(levada_id) from %s t, lateral (%s) levada_ids(levada_id) where levada_id <= %s and %s',
      n.relation::regclass, levada.ids_in_sql(n.relation, n.attname, format('t.%I', n.attname)),
      levada.drawn(n.sequence), levada.older_sql(horizon)))::numeric;
  end if;
  return n.way * levada.ask_table(n.relation, format('select %I from %s where %1$I %3$s and %4$s order by 1 %5$s limit 1',
    n.attname, n.relation::regclass,
    case when n.cycles then 'is not null' else concat(case n.way when 1 then '<= ' else '>= ' end, n.way * levada.drawn(n.sequence)) end,
    concat_ws(' and ', levada.older_sql(horizon), case when known > '-infinity' then
      format('%I %s %s', n.attname, case n.way when 1 then '>' else '<' end, n.way * known) end),
    case n.way when 1 then 'desc' end))::numeric;
end $$;

create or replace function levada.may_search(n record) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return levada.has_ordered_ids(n) or exists (select from levada.sealed where (name, relation) = (n.name, n.relation));
end $$;

-- Only where levada.reached had no exact record is the answer taken from the rows' age. A row that has been updated since
-- the cut then counts as lost. Nodes and writes wait for this, so they scan no unsynced table and parse no column of text:
-- there the record stands, or else the sequence.
create or replace function levada.highest_kept(of_cut bigint, n record) returns numeric
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  k levada.kept;
begin
  select * into k from levada.kept where (cut, name, attname) = (of_cut, n.name, n.attname);
  if not found then
    select * into k from levada.kept where (cut, relation, attnum) = (of_cut, n.relation, n.attnum) order by highest limit 1;
  end if;
  if found and k.perhaps is null then
    return k.highest;
  elsif not found or n.cycles then
    select '-infinity', 'infinity' into k.highest, k.perhaps;
  elsif levada.drawn(n.sequence) < k.highest then -- it has been set back, perhaps before the cut
    k.highest := '-infinity';
  end if;
  if k.perhaps > k.highest and levada.may_search(n) and (k.horizon is not null or not levada.is_text(n.relation, n.attname)) then
    k.highest := greatest(k.highest, least(k.perhaps, coalesce(
      levada.highest_before(n, coalesce(k.horizon, (select horizon from levada.cut where at = of_cut)), k.highest), '-infinity')));
  elsif k.highest = '-infinity' then
    k.highest := least(k.perhaps, levada.drawn(n.sequence));
  end if;
  insert into levada.kept values (of_cut, n.name, n.attname, n.relation, n.attnum, k.highest, k.horizon)
  on conflict (cut, name, attname) do update set (relation, attnum, highest, perhaps) = (n.relation, n.attnum, k.highest, null)
  where kept.perhaps is not null;
  return k.highest;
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

-- The cut of a dump's restore, which has replaced all but some tables, or only their rows. "whole" says that the dump had
-- the schema levada. A dump makes a table's first key after its rows, so any later row is the app's. If no row is older, the
-- table was either empty or made beforehand, as by migrations. That matters only if the app has drawn ids since the restore.
-- A dump has no positions, so this cut stands for the end of the run in which it was made.
drop function if exists levada.cut_by_dump(bigint, oid[]);
create or replace function levada.cut_by_dump(now bigint, stayed oid[], whole boolean, replaced boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  made constant bigint := levada.add_cut(null);
  n record;
  keyed xid;
  r levada.reached;
begin
  update levada.cut set upto = x'7fffffffffffffff'::bigint where history <> now and upto is null;
  for n in select * from levada.numbered() where identifies loop
    keyed := (
      select levada.next_xid(first) from unnest(n.relation || array(select p.relation from levada.parts(n.relation) p)) part,
        lateral (select xmin from pg_index where indrelid = part and indisunique order by age(xmin) desc limit 1) key(first)
      where n.relation <> all (stayed) order by age(first) limit 1);
    select * into r from levada.reached where whole and (name, attname) = (n.name, n.attname);
    if keyed is not null and (replaced and (found or levada.is_drawn_from(n.sequence))
      or levada.may_search(n) and levada.highest_before(n, keyed, '-infinity') is not null)
    then
      insert into levada.kept
      values (made, n.name, n.attname, n.relation, n.attnum, coalesce(r.highest, '-infinity'), keyed, coalesce(r.perhaps, 'infinity'));
      perform levada.highest_kept(made, n);
    else
      insert into levada.kept values (made, n.name, n.attname, n.relation, n.attnum, coalesce(
        case when (n.sequence is null or n.cycles) and levada.may_search(n) then levada.highest_before(n, null, '-infinity')
        else levada.drawn(n.sequence) end, '-infinity'));
    end if;
  end loop;
  delete from levada.reached; -- until the next epoch's slot is made
end $$;

-- A test of whether a column of the table "t" has an id.
create or replace function levada.has_id_sql(relation oid, attname text, id bigint) returns text
language sql set search_path = pg_catalog, pg_temp as $$
  select case when levada.is_text(relation, attname)
    then format($sql$ pg_catalog.strpos(%I::pg_catalog.text collate pg_catalog."C", '%s') > 0 and %2$s in (%s) $sql$,
      attname, id, levada.ids_in_sql(relation, attname, format('t.%I', attname)))
    else format('%I = %s', attname, id) end
$$;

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
    levada.ask_table(n.relation, format('select 1 from %s t where %s and %s',
      n.relation::regclass, levada.has_id_sql(n.relation, n.attname, id), older)) is null end;
end $$;

-- A text that changes when the rows with an id are changed or locked, as by a foreign key. It is null if there are none.
create or replace function levada.trace_rows(relation oid, attname text, id bigint) returns text
language sql set search_path = pg_catalog, pg_temp
return levada.ask_table(relation, format(
  'select pg_catalog.string_agg(pg_catalog.concat(tableoid, ctid, xmax), '' '' order by tableoid, ctid) from %s t where %s',
  relation::regclass, levada.has_id_sql(relation, attname, id)));

-- The verdict of levada.names_lost_row on a text with a doubted number. It seeks the whole text, which the key's index can find.
create or replace function levada.spells_lost_row(n record, doubted bigint) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  literal text;
begin
  literal := quote_literal(convert_from(decode(n.spelling, 'hex'), 'UTF8'));
  return levada.ask_table(n.relation, format('select 1 where %s in (%s)', doubted, levada.ids_in_sql(n.relation, n.attname, literal))) is not null
    and (n.cycles or n.way * doubted::numeric <= levada.drawn(n.sequence) or not n.may_be_new and doubted < 2 ^ 40
      and levada.ask_table(n.relation, format('select 1 from %s where %I = %s limit 1', n.relation::regclass, n.attname, literal)) is null);
exception when untranslatable_character then -- so no row has that text
  return false;
end $$;

-- Whether row operations may name a lost row, by its own column or through foreign keys. write.namedRow describes each name.
create or replace function levada.names_lost_row(cuts bigint[], names jsonb) returns boolean
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  with recursive named(relation, attnum, id, spelling, own, may_be_new) as (
    select relation, attnum, id, spelling, own, may_be_new
    from jsonb_to_recordset(names) given(name text, attname name, id bigint, spelling text, own boolean, may_be_new boolean)
    join levada.sealed using (name) join pg_attribute a on (attrelid, a.attname) = (relation, given.attname)
    union select confrelid, confkey[array_position(conkey, attnum)], id, spelling, true, may_be_new
    from named join pg_constraint on (conrelid, contype) = (relation, 'f') and attnum = any (conkey)),
  numbers as materialized (
    select n.*, id, spelling, may_be_new from named join levada.numbered() n using (relation, attnum) where own and identifies)
  select exists (select from numbers n, levada.doubt_ids(cuts, n, array[id]) doubted
    where case when spelling is not null and levada.is_text(relation, attname) then levada.spells_lost_row(n, doubted)
      else cycles or way * doubted::numeric <= levada.drawn(sequence)
        or not may_be_new and doubted < 2 ^ 40 and levada.trace_rows(relation, attname, doubted) is null end)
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

-- The tables that hold the suspects' rows, each with how many rows the connection has updated or deleted there.
create or replace function levada.altered(suspects jsonb) returns jsonb
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  with recursive tables(id) as (
    select (value->>'relation')::oid from jsonb_each(suspects) union select inhrelid from tables join pg_inherits on inhparent = id)
  select jsonb_object_agg(id, pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id)) from tables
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
    'suspects', suspects, 'searches', levada.searches(suspects), 'altered', levada.altered(suspects))::text, true);
end $$;

-- Other transactions change a row's trace too. This one has not, if it has only read that row's table, or only added other rows.
create or replace function levada.expect_suspects_unused(watch jsonb) returns void
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
declare
  searched constant boolean := levada.searches(watch->'suspects') <> (watch->'searches')::numeric;
  cuts constant bigint[] := watch->>'cuts';
  numbers constant bigint[] := watch->>'numbers';
  now constant jsonb := levada.suspects(cuts, numbers);
  used constant boolean := searched or exists (
    select from jsonb_each(watch->'suspects'), jsonb_each(levada.altered(jsonb_build_object(key, value))) tables(id, altered)
    join pg_locks on (relation, pid) = (id::oid, pg_backend_pid()) and mode not in ('AccessShareLock', 'SIReadLock')
    where value->'trace' is distinct from now->key->'trace' and (mode <> 'RowExclusiveLock' or value->'trace' = 'null'
      or altered is distinct from watch->'altered'->id or not current_setting('track_counts')::boolean));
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

