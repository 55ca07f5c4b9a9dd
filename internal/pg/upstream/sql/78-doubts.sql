-- Judges a write that was made beyond some cuts: its plain ids by levada.kept, and its computed keys by levada.computed_key.
-- "who" is the write's user, as the ledger names its owners.

drop function if exists levada.names_lost_row(bigint[], jsonb), levada.doubt_numbers, levada.suspects(bigint[], bigint[]),
  levada.stored(bigint[], text[]), levada.stores_lost_id(bigint[], bigint[], bigint[], jsonb), levada.watch_suspects(bigint[], bigint[]),
  levada.watch_suspects(bigint[], bigint[], jsonb);

-- Those of some ids that may not have come through some cuts. Once a sequence has gone round, only a row's age can tell.
create or replace function levada.doubt_ids(cuts bigint[], n record, ids bigint[]) returns setof bigint
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  highest constant numeric := greatest((select min(levada.highest_kept(cut, n)) from unnest(cuts) cut where cut > 0),
    (select min((proven->(n.relation || ' ' || n.attnum))::numeric) from unnest(cuts) own join levada.cut on at = -own));
  older text;
begin
  if n.cycles and levada.drawn(n.sequence) < highest then
    select string_agg(levada.older_sql(coalesce(k.horizon, c.horizon)), ' and ') into older
    from levada.cut c left join levada.kept k on (k.cut, k.relation, k.attnum) = (at, n.relation, n.attnum) where at = any (cuts);
  end if;
  return query select id from unnest(ids) id where n.way * id::numeric > highest or case when older is not null then
    levada.ask_table(n.relation, format('select 1 from %s where %I = %s and %s', n.relation::regclass, n.attname, id, older)) is null end;
end $$;

-- The trace of the rows with an id, or null if there are none.
drop function if exists levada.trace_rows;
create function levada.trace_rows(relation oid, attname text, id bigint) returns jsonb
language sql set search_path = pg_catalog, pg_temp as $$
  select levada.ask_table(relation, format('select %s from %s where %I = %s', levada.trace_sql(), relation::regclass, attname, id))::jsonb
$$;

-- Whether another's row has a text in one of the columns for which a write names it. A joined column may refer to several
-- tables, or hold such words as 'system'. A number proves nothing, since each table has its own.
create or replace function levada.is_in_use(names jsonb, the_key text) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return the_key !~ '^[-0-9.]+$' and exists (
    select from (
      select relation, a.attname from jsonb_to_recordset(names) given(name text, attname name, key text, own boolean)
      join levada.sealed using (name) join pg_attribute a on (attrelid, a.attname) = (relation, given.attname)
      join pg_type t on t.oid = atttypid where levada.from_hex(key) = the_key and typcategory = 'S' order by own desc offset 0) named
    where levada.ask_table(relation, format('select 1 from %s where %I = %L and not (pg_catalog.age(xmin) <= 0 and levada.is_own(xmin)) limit 1',
      relation::regclass, attname, the_key)) is not null);
end $$;

-- Whether row operations may name a lost row, by its own column or through foreign keys. write.namedRow describes each name.
create or replace function levada.names_lost_row(cuts bigint[], names jsonb, who text) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  n record;
begin
  for n in
    with recursive named(relation, attnum, id, key, own, may_be_new, makes) as (
      select relation, attnum, id, levada.from_hex(key), own, may_be_new, makes
      from jsonb_to_recordset(names) given(name text, attname name, id bigint, key text, own boolean, may_be_new boolean, makes boolean)
      join levada.sealed using (name) join pg_attribute a on (attrelid, a.attname) = (relation, given.attname)
      union select confrelid, confkey[array_position(conkey, attnum)], id, key, true, may_be_new, false
      from named join pg_constraint on (conrelid, contype) = (relation, 'f') and attnum = any (conkey))
    select * from named join levada.numbered() using (relation, attnum) order by makes desc, relation, attnum, key
  loop
    if n.computed then
      continue when n.key is null or not levada.may_repeat(n);
      perform levada.choose_key(levada.computed_id(n), n.key, who) where n.makes;
      if n.own and levada.is_lost_key(cuts, levada.computed_id(n), n.key, who)
        and (exists (select from levada.doubt_keys(cuts, levada.computed_id(n), array[n.key], who)) or not levada.is_in_use(names, n.key))
      then
        return true;
      end if;
    elsif n.identifies and n.own and n.id is not null and exists (select from levada.doubt_ids(cuts, n, array[n.id]) doubted
      where n.cycles or n.way * doubted::numeric <= levada.drawn(n.sequence)
        or not n.may_be_new and doubted < 2 ^ 40 and levada.trace_rows(n.relation, n.attname, doubted) is null)
    then
      return true;
    end if;
  end loop;
  return false;
end $$;

-- Nothing says which of a mutator's numbers and texts are ids. This returns those that could be a lost row's, as the
-- argument of levada.watch_suspects, or null. The texts come in hex. For a computed column, any text or integer could.
create or replace function levada.doubt_arguments(cuts bigint[], numbers bigint[], texts text[], who text, joins jsonb) returns jsonb
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  n record;
  ids bigint[] := '{}';
  cols int[] := '{}';
  doubts jsonb;
begin
  for n in select * from levada.numbered() loop
    if n.identifies then
      ids := array(select unnest(ids) union select id from levada.doubt_ids(cuts, n, numbers) id
        where id < 2 ^ 40 or n.way * id::numeric <= levada.drawn(n.sequence));
    elsif n.computed and (texts <> '{}' or numbers <> '{}') then
      continue when not levada.may_repeat(n);
      cols := cols || levada.computed_id(n);
    end if;
  end loop;
  doubts := jsonb_build_object('cuts', cuts::text, 'numbers', ids::text, 'who', who, 'joins', joins, 'cols', cols,
    'texts', array(select key from unnest(texts) hex, levada.from_hex(hex) key where key is not null and cols <> '{}'),
    'integers', case when cols <> '{}' then numbers end);
  return case when ids <> '{}' or cols <> '{}' then doubts || jsonb_build_object('present', levada.present(doubts)) end;
end $$;

create or replace function levada.keys_in(doubts jsonb) returns text[]
language sql immutable set search_path = pg_catalog, pg_temp as $$
  select array(select distinct unnest(texts || integers || built) from jsonb_to_record(doubts) d(texts text[], integers text[], built text[]))
$$;

-- Those to look up in a computed column. If no index can find them, and the mutator has not been to its table, the record must do.
create or replace function levada.keys_to_seek(doubts jsonb, of_col int) returns text[]
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  select case when levada.has_ordered_ids(c) or exists (select from pg_locks where (relation, pid) = (c.relation, pg_backend_pid())) then keys
    else array(select given from unnest(keys) given
      where exists (select from levada.computed_key where (col, key) = (of_col, levada.as_key(given)) offset 0)) end
  from levada.computed c, levada.keys_in(doubts) keys where id = of_col
$$;

-- The rows that those arguments now mean, each with its trace. "twice" is false if the id is above all that a node saw beyond
-- the cuts, or the key is only built from an argument. The mutator may then read the row's table, which is how most numbers
-- that are no ids get through.
create or replace function levada.suspects(doubts jsonb) returns jsonb
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  select coalesce(jsonb_object_agg(concat_ws(' ', relation, attnum, id), to_jsonb(suspect)), '{}')
  from jsonb_to_record(doubts) d(cuts bigint[], numbers bigint[], cols int[], who text), lateral (
    select relation, attnum, id::text, levada.trace_rows(relation, attname, id) trace, null::int col, false own, exists (
      select from levada.cut where at = any (cuts) and (way * id::numeric > (given->(name || ' ' || attname))::numeric) is not true) twice
    from (select * from levada.numbered() where identifies and numbers <> '{}' offset 0) n, levada.doubt_ids(cuts, n, numbers) id
    where cycles or way * id::numeric <= levada.drawn(sequence)
    union all select relation, attnum, key, trace, id, own, key not in (select jsonb_array_elements_text(doubts->'built'))
    from unnest(cols) col join levada.computed on id = col, levada.doubt_keys(cuts, col, levada.keys_to_seek(doubts, col), who)) suspect
$$;

-- How many suspects have a row. If fewer do after a mutator was rolled back, then another has deleted one.
create or replace function levada.present(doubts jsonb) returns bigint
language sql set search_path = pg_catalog, pg_temp as $$
  select count(*) from jsonb_each(levada.suspects(doubts)) where value->'trace' not in ('null', '{}')
$$;

-- Whether this transaction may be why a trace has changed: it holds one of the rows, or one has gone.
create or replace function levada.may_have_changed(was jsonb, now jsonb) returns boolean
language sql immutable set search_path = pg_catalog, pg_temp as $$
  select bool_or(value::boolean) is true or count(*) < (select count(*) from jsonb_each(nullif(was, 'null'))) from jsonb_each(nullif(now, 'null'))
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

-- Where the rows that this transaction has written have one of some ids: as a value, as a whole text, or in an array or
-- JSON. It leaves out foreign keys and the rows' own ids. A table that this role may not read may have any, in a null column.
-- "among" is null, or lists the only columns to look at, each as "RELATION COLUMN".
create or replace function levada.stored(ids text[], among text[]) returns table (relation oid, attname name, id text)
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  written oid;
  cells text;
begin
  for written in select c.oid from pg_locks l join pg_class c on c.oid = l.relation
    where pid = pg_backend_pid() and mode = 'RowExclusiveLock' and relkind = 'r' and relpersistence <> 't'
      and relnamespace not in ('levada'::regnamespace, 'pg_catalog'::regnamespace) and ids <> '{}'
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
          join pg_catalog.unnest(%L::pg_catalog.text[]) number(id) on number.id = case pg_catalog.jsonb_typeof(part.value)
            when 'number' then pg_catalog.trim_scale(part.value::numeric)::pg_catalog.text when 'string' then part.value #>> '{}' end) f $sql$,
        written::regclass, cells, ids))::json) f(attname name, id text);
    exception when insufficient_privilege then
      return query select stored.relation, null::name, unnest(ids);
    end;
  end loop;
end $$;

-- Whether this transaction has stored a lost row's id outside a foreign key. A declared join, given as [table, column, other
-- table, other column], says what a column's numbers mean. Any other column may hold ids, but only those count that a new row has.
create or replace function levada.stores_lost_id(doubts jsonb, reused text[]) returns boolean
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  with joined as (
    select relation || ' ' || (j->>1) place, j from jsonb_array_elements(doubts->'joins') j join levada.sealed on name = j->>0),
  found as (
    select id, j from levada.stored((doubts->>'numbers')::text[] || levada.keys_in(doubts),
      case when reused = '{}' then array(select place from joined) end)
    left join joined on place = relation || ' ' || attname::text collate "default")
  select exists (select from found where j is null and id = any (reused)) or levada.names_lost_row((doubts->>'cuts')::bigint[], (
    select jsonb_agg(jsonb_build_object('name', j->side, 'attname', j->(side + 1), 'own', side = 2, 'may_be_new', false, 'makes', false,
      'id', case when side = 2 and id = any ((doubts->>'numbers')::text[]) then id end, 'key', encode(convert_to(id, 'UTF8'), 'hex')))
    from found, unnest(array[0, 2]) side where j is not null), doubts->>'who')
$$;

-- How many rows the connection has inserted, updated and deleted in the table of a computed column.
create or replace function levada.row_counts(of_col int) returns numeric[]
language sql set search_path = pg_catalog, pg_temp set jit = off as $$
  with recursive tables(id) as (
    select relation from levada.computed where id = of_col union select inhrelid from tables join pg_inherits on inhparent = id)
  select array[sum(pg_stat_get_xact_tuples_inserted(id)), sum(pg_stat_get_xact_tuples_updated(id)), sum(pg_stat_get_xact_tuples_deleted(id))]
  from tables
$$;

-- Whether a mutator may have changed or deleted a row that it has itself inserted, and to which Postgres has given a lost key.
-- "made" has those of its arguments that its own rows have as keys. If it has chosen them, they are noted.
create or replace function levada.uses_later_key(watch jsonb, of_col int, made text[]) returns boolean
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  c constant levada.computed := (select k from levada.computed k where id = of_col);
  did record;
begin
  select now[1] - (was->0)::numeric inserted, now[2] > (was->1)::numeric updates, now[3] > (was->2)::numeric deletes into did
  from levada.row_counts(of_col) now, jsonb_extract_path(watch, 'counts', of_col::text) was;
  if made <> '{}' and not levada.may_have_computed(of_col) then
    perform levada.note_chosen(of_col, key, watch->>'who') from unnest(made) key;
  elsif made <> '{}' and did.updates then
    return true;
  end if;
  return did.deletes and did.inserted > 0 and levada.may_have_computed(of_col) and did.inserted > levada.ask_table(c.relation,
    format('select pg_catalog.count(*) from %s where pg_catalog.age(xmin) <= 0 and levada.is_own(xmin)', c.relation::regclass))::numeric;
end $$;

-- Begins a mutator that was made beyond some cuts. levada.expect_suspects_unused ends it.
create or replace function levada.watch_suspects(doubts jsonb) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  suspects constant jsonb := levada.suspects(doubts);
begin
  perform set_config('levada.watch', (doubts || jsonb_build_object(
    'suspects', suspects, 'searches', levada.searches(suspects), 'altered', levada.altered(suspects),
    'counts', (select jsonb_object_agg(col, levada.row_counts(col::int)) from jsonb_array_elements_text(doubts->'cols') col)))::text, true);
  perform levada.fire_check(probe => false);
end $$;

-- Other transactions change a row's trace too. This one has not, if it has only read that row's table, or only added other rows.
create or replace function levada.expect_suspects_unused(watch jsonb) returns void
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
declare
  searched constant boolean := levada.searches(watch->'suspects') <> (watch->'searches')::numeric;
  now constant jsonb := levada.suspects(watch);
  used constant boolean := searched or exists (
    select from jsonb_each(watch->'suspects'), jsonb_each(levada.altered(jsonb_build_object(key, value))) tables(id, altered)
    join pg_locks on (relation, pid) = (id::oid, pg_backend_pid()) and mode not in ('AccessShareLock', 'SIReadLock')
    where value->'trace' is distinct from now->key->'trace' and levada.may_have_changed(value->'trace', now->key->'trace')
      and (mode <> 'RowExclusiveLock' or value->'trace' = 'null'
      or altered is distinct from watch->'altered'->id or not current_setting('track_counts')::boolean));
  reused constant text[] := array(select value->>'id' from jsonb_each(watch->'suspects')
    where (value->'twice')::boolean and value->'trace' <> 'null');
begin
  if not used and exists (select from jsonb_each(now) where value->'trace' <> 'null' and value->'own' = 'false'
    and coalesce(watch->'suspects'->key->'trace', 'null') = 'null')
  then
    raise lock_not_available using message = 'one of the write''s numbers has just become an id, so it is tried again';
  elsif used or exists (select from jsonb_array_elements(watch->'cols') col where levada.uses_later_key(watch, col::int,
      array(select value->>'id' from jsonb_each(now) where value @> jsonb_build_object('own', true, 'col', col))))
    or levada.stores_lost_id(watch, reused)
  then
    raise integrity_constraint_violation using constraint = 'levada_row_lost_in_restore',
      message = 'the write was made before a restore, and uses an id that may now be another row''s';
  end if;
  perform set_config('levada.watch', 'ended', true); -- a second check would count this one's searches
end $$;
